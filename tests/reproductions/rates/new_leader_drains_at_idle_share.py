#!/usr/bin/python3
"""A change of the leader leaves the source of a migration an idle share for its drain (B3).

The source has a read of 2 MiB when the destination asks for the disk. Another disk of the
aggregated policy is busy. --control keeps the leader.
"""

import time

from rate_harness import KIB, MIB, READ, Cluster, NbdClient, run_main, start_thread


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("policy", "create", "tenant", "--type=aggregated", "--limit=200")
        neighbor = NbdClient(cluster.add_disk("neighbor", "host-1", "--policy=tenant"))
        source = NbdClient(cluster.add_disk("payments", "host-0", "--policy=tenant"))
        destination = NbdClient(cluster.attach_disk("payments", "host-1", "--migrate"))
        start_thread(neighbor.run_closed_loop, 60)
        time.sleep(7)
        start_time = time.monotonic()
        source.submit_request(READ, 2 * MIB)
        time.sleep(0.5)
        destination.submit_request(READ, 4 * KIB)
        time.sleep(0.2)
        if not arguments.control:
            cluster.control("kill", "manager-0")
            cluster.control("start", "manager-0")
        source.wait_for_replies(30)
        seconds = time.monotonic() - start_time
        print(f"the read took {seconds:.1f} s")
    return seconds > 10, f"expected the source's reply within 10 s, got {seconds:.1f} s"


run_main(run_test, __doc__)
