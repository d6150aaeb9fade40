#!/usr/bin/python3
"""A restarted source repeats a write after the destination has read and replaced it (B2, MOVE-3).

The source's agent crashes while write "1" is on both servers and has no reply. The destination of a
migration reads "1", writes "2", and is detached. The source's agent then starts, and its socket
holder passes on the NBD connection, which has never closed.

--variant restart: nothing else happens.
--variant late-transfer: the holder is paused for the first 2 s of the new agent.
--variant lost-state: the agent's state file is empty.
--control pauses the source's agent instead of killing it.
"""

import time

import psutil
from agent_pool import WRITE, Cluster, NbdClient, connect_with_retries, run_main


def run_test(arguments):
    with Cluster(server_size="128M") as cluster:
        cluster.run("disk", "create", "vm", "--size", "4M")
        source_path = cluster.attach_disk("vm", "host-0")
        source = NbdClient(source_path)
        source.write_data(0, b"0" * 512)
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        source.write_data(0, b"0" * 512)
        nodes = cluster.list_nodes()
        agent = psutil.Process(nodes["host-0"]["pid"])
        [holder] = agent.children()
        servers = [psutil.Process(nodes[f"server-{index}"]["pid"]) for index in range(3)]
        for server in servers:
            server.suspend()
        source.send_request(WRITE, 0, 512, b"1" * 512)
        time.sleep(0.2)
        agent.suspend()
        for server in servers:
            server.resume()
        time.sleep(1)
        if not arguments.control:
            cluster.control("kill", "host-0")

        assert destination.read_data(0, 512)[:1] == b"1", "write 1 has not reached the servers"
        destination.write_data(0, b"2" * 512)
        destination.close()
        cluster.run("disk", "detach", "vm", "--host", "host-1", "--force")

        if arguments.control:
            agent.resume()
        elif arguments.variant == "late-transfer":
            holder.suspend()
            try:
                cluster.control("start", "host-0")
                time.sleep(2)
            finally:
                holder.resume()
        else:
            if arguments.variant == "lost-state":
                (cluster.directory / "state/host-0/host.state").write_bytes(b"")
            cluster.control("start", "host-0")
        error = source.receive_reply()[1]
        value = connect_with_retries(source_path).read_data(0, 512)[:1].decode()
    return (
        value != "2",
        f"expected the acknowledged write 2, got {value}; write 1 got errno {error}",
    )


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument(
        "--variant", choices=["restart", "late-transfer", "lost-state"], default="restart"
    ),
)
