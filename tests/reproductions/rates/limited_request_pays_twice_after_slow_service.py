#!/usr/bin/python3
"""A limited disk's large request waits for its cost a second time if the servers take over 2 s.

No fault. A disk with a limit of 50 IOPS reads 4 MiB at a time (10.3 s of its limit) during a storm.
Each read takes over 2 s at its fair share, which the limiter takes for a stall of the agent: it
discards the budget that the read has waited for. --control leaves the storm out.
"""

import time

from rate_harness import KIB, MIB, Cluster, NbdClient, find_longest_gap, run_main, start_thread

LIMIT = 50
COST_SECONDS = 512 / LIMIT * 1.007
SECONDS = 60


def run_test(arguments):
    with Cluster(server_iops=1000) as cluster:
        client = NbdClient(cluster.add_disk("limited", "host-0", "--limit", LIMIT), depth=1)
        unlimited = NbdClient(cluster.add_disk("unlimited", "host-0"), depth=1)
        for index in range(0 if arguments.control else 20):
            backup = NbdClient(cluster.add_disk(f"backup-{index}", "host-1"), depth=4)
            start_thread(backup.run_closed_loop, SECONDS + 30, 256 * KIB)
        start_time = time.monotonic()
        start_thread(unlimited.run_closed_loop, SECONDS, 4 * MIB)
        client.run_closed_loop(SECONDS, 4 * MIB)
        wait, unlimited_wait = (
            find_longest_gap(entry, start_time, time.monotonic()) for entry in (client, unlimited)
        )
        print("latencies:", [round(c.time - c.issue_time, 1) for c in client.completions])
    return (
        wait > COST_SECONDS + 10,
        (
            f"expected a read within its cost of {COST_SECONDS:.1f} s + 10 s, got {wait:.1f} s "
            f"({unlimited_wait:.1f} s on a disk without a limit)"
        ),
    )


run_main(run_test, __doc__)
