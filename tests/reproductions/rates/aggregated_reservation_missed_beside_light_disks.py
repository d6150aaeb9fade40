#!/usr/bin/python3
"""Nearly idle disks take most of an aggregated limit, and the reservation is missed silently.

No fault, an idle pool and a live manager. A policy reserves 1,500 IOPS with a limit of 2,000. One
disk saturates it, and 20 others each send a burst of four 8 KiB reads about every 2 s. A burst
waits briefly for the disk's idle share, so the manager takes its demand as unbounded and gives it
as much as the busy disk. --control leaves the 20 disks idle.
"""

import time
from collections import Counter

from rate_harness import Cluster, NbdClient, list_window_units, run_main, start_thread

RESERVATION = 1500
LIMIT = 2000
LIGHT_DISK_COUNT = 20
SECONDS = 40


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run(
            *("policy", "create", "tenant", "--type", "aggregated"),
            *("--reservation", RESERVATION, "--limit", LIMIT),
        )
        clients = [
            NbdClient(cluster.add_disk(f"disk-{index}", f"host-{index % 2}", "--policy", "tenant"))
            for index in range(LIGHT_DISK_COUNT + 1)
        ]
        start_thread(clients[0].run_closed_loop, SECONDS + 8)
        for client in [] if arguments.control else clients[1:]:
            start_thread(client.run_poisson, SECONDS + 8, burst_rate=0.5, burst_size=4)
        time.sleep(5)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        windows = list_window_units(clients, start_time, start_time + SECONDS)
        flow = cluster.get_flow("disk-0")
        events = cluster.list_unmet_events()
        event_count = sum(event["disk"] == "disk-0" for event in events)
        print(
            "events by (is the busy disk, cause):",
            Counter((event["disk"] == "disk-0", event["cause"]) for event in events),
        )
        print("units/s:", list_window_units(clients, start_time, start_time + SECONDS, 1, 1))
        print("flow:", flow)
    missed_count = sum(units < 0.97 * 5 * RESERVATION for units in windows)
    return (
        missed_count > 0,
        (
            f"expected at least {RESERVATION} IOPS for the policy in every window, got"
            f" {missed_count} of {len(windows)} missed (mean {sum(windows) / len(windows) / 5:.0f},"
            f" lowest {min(windows) / 5:.0f} IOPS), status {flow['status']} and {event_count} unmet"
            " events for the busy disk"
        ),
    )


run_main(run_test, __doc__)
