#!/usr/bin/python3
"""In a storm, raising a disk's reservation just beyond its reach lowers its rate far below the
earlier one.

A disk reads at depth 1 from devices with a latency of 1 ms. It reserves 70% of its rate on the idle
pool, and then 150%, which the servers treat as beyond reach. --control keeps the first reservation.
"""

import time

from rate_harness import KIB, Cluster, NbdClient, list_window_units, run_main, start_thread


def measure_rate(client, seconds):
    time.sleep(3)
    start_time = time.monotonic()
    time.sleep(seconds)
    return list_window_units([client], start_time, start_time + seconds, seconds)[0] / seconds


def run_test(arguments):
    with Cluster(server_iops=2000, read_latency_us=1000) as cluster:
        client = NbdClient(cluster.add_disk("gold", "host-0", "--reservation", 100), depth=1)
        start_thread(client.run_closed_loop, 60)
        idle_rate = measure_rate(client, 4)
        for index in range(8):
            start_thread(
                NbdClient(cluster.add_disk(f"backup-{index}", "host-1"), 4).run_closed_loop,
                50,
                256 * KIB,
                0.5,
            )
        reservations = [
            int(share * idle_rate) for share in (0.7, 0.7 if arguments.control else 1.5)
        ]
        rates = []
        for reservation in reservations:
            cluster.run("disk", "set-policy", "gold", "--reservation", reservation)
            rates.append(round(measure_rate(client, 8)))
    return (
        rates[1] < 0.9 * rates[0],
        (
            f"expected no lower rate for a higher reservation, got {rates} IOPS for {reservations},"
            f" and {idle_rate:.0f} on the idle pool"
        ),
    )


run_main(run_test, __doc__)
