#!/usr/bin/python3
"""A write that is sent after `disk detach --force` has returned is confirmed and stored (X4).

The agent is paused during the command. --control waits 3 s before the write."""

import contextlib
import time

from agent_pool import WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster(server_size="128M") as cluster:
        cluster.run("disk", "create", "db", "--size", "8M")
        writer = NbdClient(cluster.attach_disk("db", "host-0"), timeout=10)
        writer.write_data(0, b"A" * 512)
        cluster.control("pause", "host-0")
        time.sleep(6)
        cluster.run("disk", "detach", "db", "--force")
        time.sleep(3 if arguments.control else 0)
        writer.send_request(WRITE, 0, 512, b"B" * 512)
        cluster.control("resume", "host-0")
        with contextlib.suppress(OSError):
            print(f"the write's reply has errno {writer.receive_reply()[1]}")
        data = NbdClient(cluster.attach_disk("db", "host-1")).read_data(0, 512)[:1]
        return data != b"A", f"expected b'A' without the detached host's write, got {data}"


run_main(run_test, __doc__)
