#!/usr/bin/python3
"""After a restore, the late report of a disk's owner undoes an operator's step in a migration.

--step attach: the export of `disk attach --migrate` ends (B3).
--step detach: the destination writes after `disk detach --force` (B2).
--change selects the change after the backup: a resize, or a read on each host of the migration.
--control takes the backup after the disk's last change.
"""

from agent_pool import run_main
from operator_pool import Cluster, NbdClient


def can_write(path):
    try:
        NbdClient(path, timeout=10).write_data(0, b"B" * 512)
    except OSError:
        return False
    return True


def run_test(arguments):
    is_attach = arguments.step == "attach"
    with Cluster() as cluster:
        cluster.run("disk", "create", "db", "--size", "64M")
        source = NbdClient(cluster.attach_disk("db", "host-0"))
        source.write_data(0, b"A" * 512)
        if not is_attach:
            path = cluster.attach_disk("db", "host-1", "--migrate")
        cluster.back_up_metadata()
        if arguments.change == "resize":
            cluster.run("disk", "resize", "db", "--size", "128M")
        else:
            NbdClient(path).read_data(0, 512)
            source.read_data(0, 512)
        if arguments.control:
            cluster.back_up_metadata()
        hosts = ["host-0"] if is_attach else ["host-0", "host-1"]
        for host in hosts:
            cluster.control("pause", host)
        cluster.erase_etcd()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        if is_attach:
            path = cluster.attach_disk("db", "host-1", "--migrate")
        else:
            cluster.run("disk", "detach", "db", "--host", "host-1", "--force")
        for host in hosts:
            cluster.control("resume", host)
        cluster.run("wait", "--timeout", 60)
        is_written = can_write(path)
        if not is_attach:
            print(f"the source wrote b'A' and reads {bytes(source.read_data(0, 512)[:1])}")
        return (
            is_written != is_attach,
            f"expected the destination's write to {'succeed' if is_attach else 'fail'}, and it "
            f"{'succeeded' if is_written else 'failed'}",
        )


def add_arguments(parser):
    parser.add_argument("--step", choices=["attach", "detach"], required=True)
    parser.add_argument("--change", choices=["resize", "reads"], default="resize")


run_main(run_test, __doc__, add_arguments)
