#!/usr/bin/python3
"""A paused NBD client of a limited disk blocks another connection's read without a bound (B3).

The client has unread replies, and two overlapping writes in flight. The reply to the first is
deferred, the second waits for that reply, and the reader waits for the second.
--control: the writes do not overlap.
"""

import time

from agent_pool import READ, WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        cluster.run("disk", "create", "vm", "--size=1G", "--limit=100")
        path = cluster.attach_disk("vm", "host-0")
        writer, reader = NbdClient(path), NbdClient(path, timeout=25)
        writer.write_data(0, b"a" * 4096)
        for index in range(14):
            writer.send_request(READ, (index + 1) << 20, 128 << 10)
        writer.send_request(WRITE, 0, 4096, b"b" * 4096)
        writer.send_request(WRITE, 4096 if arguments.control else 0, 4096, b"c" * 4096)
        time.sleep(5)
        start_time = time.monotonic()
        try:
            reader.read_data(0, 8192)
        except TimeoutError:
            pass
        seconds = time.monotonic() - start_time
    return seconds > 10, f"expected the other connection's read within 10 s, got {seconds:.1f} s"


run_main(run_test, __doc__)
