#!/usr/bin/python3
"""On an idle pool, a disk whose reservation equals its limit gets 77% of it with 1 MiB requests.

The limiter admits only whole requests into a window: three of 128 units into 500. Admission accepts
the policy without a warning. --control reads 8 KiB.
"""

import time

from rate_harness import KIB, MIB, Cluster, NbdClient, list_window_units, run_main, start_thread

RATE = 100
SECONDS = 30


def run_test(arguments):
    with Cluster() as cluster:
        client = NbdClient(
            cluster.add_disk("disk", "host-0", "--reservation", RATE, "--limit", RATE), depth=4
        )
        start_thread(client.run_closed_loop, SECONDS + 8, 8 * KIB if arguments.control else MIB)
        time.sleep(3)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        status = cluster.get_flow("disk")["status"]
        share = (
            list_window_units([client], start_time, start_time + SECONDS, SECONDS)[0]
            / SECONDS
            / RATE
        )
        event_count = len(cluster.list_unmet_events())
    return (
        share < 0.9,
        (
            f"expected 99% of the reservation over {SECONDS} s, got {share:.0%}, status"
            f" {status} and {event_count} events"
        ),
    )


run_main(run_test, __doc__)
