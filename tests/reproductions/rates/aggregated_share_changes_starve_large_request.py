#!/usr/bin/python3
"""A large request under an aggregated limit never completes while the disk's share varies.

No fault. Eight busy disks and one with random arrivals share a limit of 200 IOPS, so a busy disk's
share is about 24 IOPS. One busy disk reads 1 MiB at a time, which costs about 5.5 s of that share.
Every increase of the share, even by 1 IOPS, refills the limiter's ledger for the next 5 s, and a
request above one window's budget waits for an empty ledger. --control leaves the ninth disk idle.
"""

import time

from rate_harness import MIB, Cluster, NbdClient, find_longest_gap, run_main, start_thread

LIMIT = 200
BUSY_DISK_COUNT = 8
SECONDS = 90
COST_SECONDS = 128 / (LIMIT / (BUSY_DISK_COUNT + 1))


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("policy", "create", "tenant", "--type", "aggregated", "--limit", LIMIT)
        large, varying, *busy = [
            NbdClient(
                cluster.add_disk(f"disk-{index}", f"host-{index % 2}", "--policy", "tenant"),
                depth=1 if index == 0 else 16,
            )
            for index in range(BUSY_DISK_COUNT + 1)
        ]
        for client in busy:
            start_thread(client.run_closed_loop, SECONDS + 3)
        if not arguments.control:
            start_thread(varying.run_poisson, SECONDS + 3, burst_rate=5)
        time.sleep(2)
        start_time = time.monotonic()
        large.run_closed_loop(SECONDS, length=MIB)
        gap = find_longest_gap(large, start_time, time.monotonic())
        print("completion times:", [round(c.time - start_time, 1) for c in large.completions])
        print("units of a disk with 8 KiB requests:", len(busy[0].completions))
        print("flow:", cluster.get_flow("disk-0"))
        print("health:", cluster.run_json("status")["health"])
    return (
        gap > COST_SECONDS + 10,
        (
            f"expected a 1 MiB read at least every {COST_SECONDS:.1f} s (its cost) + 10 s, got "
            f"{len(large.completions)} reads in {SECONDS} s and a longest wait of {gap:.1f} s"
        ),
    )


run_main(run_test, __doc__)
