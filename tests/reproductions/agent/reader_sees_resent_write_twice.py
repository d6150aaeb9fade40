#!/usr/bin/python3
"""A second connection sees a write before and after a later one, across an agent's crash (B2).

The client of a limited disk has unread replies, so W1 takes effect and its reply waits. A reader
sees W1. The client sends W2 to the same sector. The agent crashes. If its connection closes, the
client resends W2 before W1, as QEMU may. --control resends in the original order.
"""

import time

from agent_pool import READ, WRITE, Cluster, NbdClient, connect_with_retries, run_main


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        cluster.run("disk", "create", "vm", "--size=1G", "--limit=100")
        path = cluster.attach_disk("vm", "host-0")
        writer, reader = NbdClient(path), NbdClient(path, timeout=25)
        for index in range(14):
            writer.send_request(READ, (index + 1) << 20, 128 << 10)
        writer.send_request(WRITE, 0, 512, b"1" * 512)
        time.sleep(5)
        values = reader.read_data(0, 512)[:1]
        writer.send_request(WRITE, 0, 512, b"2" * 512)
        cluster.control("kill", "host-0")
        cluster.control("start", "host-0")
        try:
            for _ in range(16):
                writer.receive_reply()
        except ConnectionError:
            writer = connect_with_retries(path, timeout=25)
            for value in (b"1", b"2") if arguments.control else (b"2", b"1"):
                writer.send_request(WRITE, 0, 512, value * 512)
            for _ in range(2):
                writer.receive_reply()
        values += NbdClient(path).read_data(0, 512)[:1]
    return values == b"11", f"expected the reads to return writes 1 and 2, got {values.decode()}"


run_main(run_test, __doc__)
