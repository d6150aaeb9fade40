#!/usr/bin/python3
"""The newest connection of a process gets EPERM after an older one has written (B3, D11).

One process opens A and B, and drops A with a write in flight. Its next connection, C, inherits the
age of A. B then sends its first write, and outranks C for good.

--control waits for the reply on A.
"""

import time

from agent_pool import WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster(hosts=1, server_size="128M", write_latency_us=200000) as cluster:
        cluster.run("disk", "create", "vm", "--size", "4M")
        path = cluster.attach_disk("vm", "host-0")
        dropped, older = NbdClient(path), NbdClient(path)
        dropped.write_data(0, b"A" * 512)
        dropped.send_request(WRITE, 0, 512, b"A" * 512)
        if arguments.control:
            dropped.receive_reply()
        time.sleep(0.05)
        dropped.close()
        time.sleep(1)
        newest = NbdClient(path)
        older.write_data(0, b"B" * 512)
        error = newest.execute_request(WRITE, 0, 512, b"C" * 512)[0]
    return error != 0, f"expected a successful write of the newest connection, got errno {error}"


run_main(run_test, __doc__)
