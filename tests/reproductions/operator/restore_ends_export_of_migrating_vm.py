#!/usr/bin/python3
"""A restore during a live migration disconnects the running VM for good (O27, B3).

--vm-on destination: the migration switches while etcd is lost.
--vm-on source: the destination has read one sector, and the VM has been idle since.
--control takes the backup after that state is reached.
"""

from concurrent.futures import ThreadPoolExecutor

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, can_connect, poll_until


def run_test(arguments):
    with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
        cluster.run("disk", "create", "db", "--size", "64M")
        paths = {"source": cluster.attach_disk("db", "host-0")}
        cluster.back_up_metadata()
        paths["destination"] = cluster.attach_disk("db", "host-1", "--migrate")
        clients = {side: NbdClient(path, timeout=60) for side, path in paths.items()}
        clients["source"].write_data(0, b"A" * 512)
        if arguments.vm_on == "source":
            clients["destination"].read_data(0, 512)
        if arguments.control:
            cluster.back_up_metadata()
        cluster.erase_etcd()
        if arguments.vm_on == "destination":
            clients["source"].close()
        write = executor.submit(clients[arguments.vm_on].write_data, 0, b"B" * 512)
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        error = write.exception()
        path = paths[arguments.vm_on]
        has_socket = poll_until(lambda: can_connect(path), 15)
        if not has_socket:
            host = "host-0" if arguments.vm_on == "source" else "host-1"
            has_socket = cluster.attach_disk("db", host, "--migrate") == path
        return (
            not has_socket,
            f"expected the VM's write to complete, got the error {error!r}; its socket "
            f"{'exists' if has_socket else 'does not return, even with attach --migrate'}",
        )


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument("--vm-on", choices=["destination", "source"], required=True),
)
