#!/usr/bin/python3
"""An aggregated policy misses its reservation without an event when its load moves between disks.

No fault, an idle pool and a live manager. A policy reserves 2,000 IOPS with a limit of 2,200, the
documented margin of 10%. Its two disks take turns of 2 s with 16 requests in flight, so the policy
is always demanding. The waking disk runs at its idle share of the limit until the manager reacts,
and the detector holds a disk only to its share of the limit. --control keeps the load on one disk.
--require-rate also fails for a miss that has an event.
"""

import time

from rate_harness import Cluster, NbdClient, list_window_units, run_main

RESERVATION = 2000


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run(
            *("policy", "create", "tenant", "--type", "aggregated"),
            *("--reservation", RESERVATION, "--limit", 2200),
        )
        clients = [
            NbdClient(cluster.add_disk(f"disk-{index}", "host-0", "--policy", "tenant"))
            for index in range(2)
        ]
        start_time = time.monotonic()
        for turn in range(15):
            clients[0 if arguments.control else turn % 2].run_closed_loop(2)
        windows = list_window_units(clients, start_time + 3, time.monotonic())
        time.sleep(3)
        event_count = len(cluster.list_unmet_events())
    missed_count = sum(units < 0.97 * 5 * RESERVATION for units in windows)
    alternative = "" if arguments.require_rate else " or an unmet event"
    return (
        missed_count > 0 and (event_count == 0 or arguments.require_rate),
        (
            f"expected {RESERVATION} IOPS in every window{alternative}, got {missed_count} of"
            f" {len(windows)} windows missed ({min(windows) / 5:.0f} to"
            f" {max(windows) / 5:.0f} IOPS) and {event_count} events"
        ),
    )


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--require-rate", action="store_true")
)
