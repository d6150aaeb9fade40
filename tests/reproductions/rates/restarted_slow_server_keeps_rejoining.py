#!/usr/bin/python3
"""A server that is out for its slow device rejoins after a restart, although it is as slow as
before.

One of five devices falls to 12% and its server is evicted. The operator restarts that server. The
new process takes the slow speed for the device's peak, so the device counts as healthy or
recovered. The check starts 15 s after the restart. --control leaves the restart out, and the server
stays out.
"""

import time

from rate_harness import (
    KIB,
    MIB,
    Cluster,
    NbdClient,
    find_longest_gap,
    list_window_units,
    run_main,
    start_thread,
)

RESERVATION = 400
SECONDS = 100


def run_test(arguments):
    with Cluster(servers=5, server_iops=1500) as cluster:
        clients = [
            NbdClient(
                cluster.add_disk(f"gold-{index}", "host-0", "--reservation", RESERVATION),
                working_set=4 * MIB,
            )
            for index in range(arguments.reserved_disks)
        ]
        backups = [
            NbdClient(cluster.add_disk(f"backup-{index}", "host-1"), 2, working_set=2 * MIB)
            for index in range(12)
        ]
        for client in clients:
            start_thread(client.run_closed_loop, SECONDS + 60, 16 * KIB, 0.5)
        for backup in backups:
            start_thread(backup.run_closed_loop, SECONDS + 60, MIB, 1)
        time.sleep(3)
        cluster.control("slow", "server-1", "--speed", 0.12)
        time.sleep(15)
        if cluster.run_json("status")["servers_up"] != 4:
            raise RuntimeError("server-1 was not evicted within 15 s")
        if not arguments.control:
            cluster.control("stop", "server-1")
            cluster.control("start", "server-1")
        time.sleep(15)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        end_time = start_time + SECONDS
        shares = [
            units / (5 * RESERVATION)
            for client in clients
            for units in list_window_units([client], start_time, end_time)
        ]
        gap = max(find_longest_gap(backup, start_time, end_time) for backup in backups)
        for event in cluster.run_json("event", "list"):
            if event["type"].startswith("server") and "server-1" in event["message"]:
                print(event["time"], event["message"])
    missed_count = sum(share < 0.95 for share in shares)
    return (
        missed_count > 0 or gap > 10,
        (
            f"expected no miss and no stall over 10 s, got {missed_count} of {len(shares)} windows "
            f"missed, the lowest at {min(shares):.0%}, and a stall of {gap:.1f} s"
        ),
    )


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--reserved-disks", type=int, default=4)
)
