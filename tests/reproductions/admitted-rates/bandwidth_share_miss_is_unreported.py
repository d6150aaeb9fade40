#!/usr/bin/python3
"""Without a manager, a frozen bandwidth share holds a policy far below its reservation, with no
event.

Two disks share a reservation of 1,000 IOPS and a cap of 10 MiB/s. One is busy while the manager is
killed, and then the other takes over. The events are read after the manager has returned.
--control keeps the manager. --use-limit replaces the cap by the same IOPS limit, which is reported.
"""

import time

from rate_harness import Cluster, NbdClient, list_window_units, run_main, start_thread

RESERVATION = 1000
SECONDS = 20


def run_test(arguments):
    with Cluster(server_iops=2000) as cluster:
        ceiling = ("--limit", 1280) if arguments.use_limit else ("--bandwidth", "10M")
        cluster.run(
            "policy",
            "create",
            "tenant",
            "--type",
            "aggregated",
            "--reservation",
            RESERVATION,
            *ceiling,
        )
        clients = [
            NbdClient(cluster.add_disk(f"disk-{index}", f"host-{index}", "--policy", "tenant"))
            for index in range(2)
        ]
        first_thread = start_thread(clients[0].run_closed_loop, 9)
        time.sleep(7)
        if not arguments.control:
            cluster.control("kill", "manager-0")
        first_thread.join()
        start_time = time.monotonic()
        clients[1].run_closed_loop(SECONDS)
        clients[1].wait_for_replies()
        best_share = (
            max(list_window_units(clients, start_time + 3, start_time + SECONDS)) / 5 / RESERVATION
        )
        time.sleep(6)
        if not arguments.control:
            cluster.control("start", "manager-0")
            cluster.run("wait", "--timeout", 60)
            time.sleep(6)
        causes = [
            event["cause"] for event in cluster.list_unmet_events() if event["disk"] == "disk-1"
        ]
    return (
        best_share < 0.95 and not causes,
        (
            f"expected the reservation or an event, got {best_share:.0%} of it in the best window"
            f" and events {causes}"
        ),
    )


run_main(run_test, __doc__, lambda parser: parser.add_argument("--use-limit", action="store_true"))
