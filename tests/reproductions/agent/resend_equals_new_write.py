#!/usr/bin/python3
"""Two histories send the agent the same requests, and need different answers (B2).

On each of two disks: W1 writes "1", the agent crashes, a second connection reads "1", W2 writes "2"
and completes, and "1" is written again. On disk `new`, the client reads the reply to W1 after the
crash, so the last write is a new one. On disk `resent`, it closes a broken connection unread, so
the last write is W1 again. If that connection is intact, the client reads its reply, and has
nothing to resend. --control resends W1 before W2. --kill-holder leaves the fault model.
"""

import select

import psutil
from agent_pool import WRITE, Cluster, NbdClient, connect_with_retries, run_main


def is_broken(client):
    poller = select.poll()
    poller.register(client.socket, 0)
    return bool(poller.poll(1000))


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        paths, writers, values = {}, {}, {}
        for name in ("new", "resent"):
            cluster.run("disk", "create", name, "--size=1G")
            paths[name] = cluster.attach_disk(name, "host-0")
            writers[name] = NbdClient(paths[name])
            writers[name].send_request(WRITE, 0, 512, b"1" * 512)
            assert select.select([writers[name].socket], [], [], 25)[0]
        if arguments.kill_holder:
            agent = psutil.Process(cluster.list_nodes()["host-0"]["pid"])
            agent.suspend()
            agent.children()[0].kill()
        cluster.control("kill", "host-0")
        assert writers["new"].receive_reply()[1] == 0
        cluster.control("start", "host-0")
        for name, path in paths.items():
            writer, later_values = writers[name], [b"2", b"1"]
            if is_broken(writer):
                writer.close()
                writer = connect_with_retries(path)
                if arguments.control and name == "resent":
                    later_values.reverse()
            elif name == "resent":
                assert writer.receive_reply()[1] == 0
                later_values.pop()
            reader = connect_with_retries(path)
            assert reader.read_data(0, 512)[:1] == b"1"
            for value in later_values:
                writer.write_data(0, value * 512)
            values[name] = reader.read_data(0, 512)[:1].decode()
    expected = {"new": "1", "resent": "2"}
    return values != expected, f"expected the last reads to return {expected}, got {values}"


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--kill-holder", action="store_true")
)
