#!/usr/bin/python3
"""After another host dies, a disk of an aggregated policy misses the reservation silently.

A policy reserves 1,000 IOPS with a limit of 2,000. Its disk on host-1 is busy when that host dies.
Its disk on host-0 then takes over the load, with a live manager, and keeps its idle share of the
limit. Windows are checked from 12 s after the fault. --control stops the first client instead of
its host.
"""

import time

from rate_harness import Cluster, NbdClient, list_window_units, run_main, start_thread

RESERVATION = 1000
SECONDS = 20


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run(
            *("policy", "create", "tenant", "--type", "aggregated"),
            *("--reservation", RESERVATION, "--limit", 2000),
        )
        standby = NbdClient(cluster.add_disk("standby", "host-0", "--policy", "tenant"))
        primary = NbdClient(cluster.add_disk("primary", "host-1", "--policy", "tenant"))
        start_thread(primary.run_closed_loop, 30)
        time.sleep(4)
        if arguments.control:
            primary.close()
        else:
            cluster.control("kill", "host-1")
        time.sleep(2)
        start_thread(standby.run_closed_loop, SECONDS + 15)
        time.sleep(10)
        earlier_count = len(cluster.list_unmet_events())
        start_time = time.monotonic()
        time.sleep(SECONDS)
        windows = list_window_units([standby], start_time, start_time + SECONDS)
        flow = cluster.get_flow("standby")
        events = cluster.list_unmet_events()[earlier_count:]
        print("flow:", flow)
    return (
        min(windows) < 0.97 * 5 * RESERVATION / 2 and not events,
        (
            f"expected at least the even share of {RESERVATION // 2} IOPS or an unmet event, got "
            f"{min(windows) / 5:.0f} to {max(windows) / 5:.0f} IOPS, status {flow['status']} and "
            f"{len(events)} unmet events"
        ),
    )


run_main(run_test, __doc__)
