#!/usr/bin/python3
"""One reserved disk with a deep queue on one stripe takes most of the other disks' reservations.

No fault. Four servers of 2,500 units/s. Three disks reserve 400 IOPS each and do random I/O with 16
requests in flight. A fourth reserves 3,000 IOPS and keeps writes of 64 KiB to one stripe in flight.
Its fragments yield for at most a few seconds; once its backlog is older, they alternate with the
others' one for one, whatever their size. --control spreads the same writes over 32 MiB.
"""

import time

from rate_harness import KIB, MIB, Cluster, NbdClient, list_window_units, run_main, start_thread

RESERVATION = 400
SECONDS = 30


def run_test(arguments):
    with Cluster(servers=4, server_iops=2500) as cluster:
        clients = [
            NbdClient(cluster.add_disk(f"even-{index}", "host-0", "--reservation", RESERVATION))
            for index in range(3)
        ]
        hot = NbdClient(
            cluster.add_disk("hot", "host-1", "--reservation", 3000),
            arguments.depth,
            working_set=32 * MIB if arguments.control else 64 * KIB,
        )
        for client in clients:
            start_thread(client.run_closed_loop, SECONDS + 15, 8 * KIB, 0.3)
        start_thread(hot.run_closed_loop, SECONDS + 15, 64 * KIB, 1)
        time.sleep(10)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        status = cluster.run_json("status")
        shares = [
            units / (5 * RESERVATION)
            for client in clients
            for units in list_window_units([client], start_time, start_time + SECONDS)
        ]
        print("causes:", {event["cause"] for event in cluster.list_unmet_events()})
    return (
        min(shares) < 0.9,
        (
            f"expected the other disks to meet every window with {status['reserved_iops']} of"
            f" {status['capacity_iops']:.0f} IOPS reserved, got a mean of"
            f" {sum(shares) / len(shares):.0%} and a lowest window of {min(shares):.0%}"
        ),
    )


run_main(run_test, __doc__, lambda parser: parser.add_argument("--depth", type=int, default=1024))
