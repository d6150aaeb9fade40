#!/usr/bin/python3
"""A disk whose reply waits for its share of an aggregated limit counts as idle, and stalls (B3).

Twenty disks share a limit of 200, so a read of 1 MiB costs 12.9 s. The servers pause for 2 s while
half of the disks have a read in flight, which lowers their shares. --control reads 64 KiB.
"""

import time

from rate_harness import KIB, Cluster, NbdClient, find_longest_gap, run_main, start_thread

SECONDS = 55
SERVERS = ("server-0", "server-1", "server-2")


def run_test(arguments):
    length = (64 if arguments.control else 1024) * KIB
    with Cluster(server_iops=5000) as cluster:
        cluster.run("policy", "create", "tenant", "--type", "aggregated", "--limit", 200)
        paths = [
            cluster.add_disk(f"disk-{index}", f"host-{index % 2}", "--policy", "tenant")
            for index in range(20)
        ]
        clients = [NbdClient(path, depth=1) for path in paths]
        time.sleep(2)
        for group in (clients[:10], clients[10:]):
            for client in group:
                start_thread(client.run_closed_loop, SECONDS + 4, length)
            start_time = time.monotonic()
            time.sleep(2)
        time.sleep(6.5)
        cluster.control("pause", *SERVERS)
        time.sleep(2)
        cluster.control("resume", *SERVERS)
        end_time = start_time + SECONDS
        time.sleep(end_time - time.monotonic())
        gap_seconds = max(find_longest_gap(client, start_time, end_time) for client in clients)
    return gap_seconds > 23, f"expected a read of each disk every 23 s, got {gap_seconds:.1f} s"


run_main(run_test, __doc__)
