#!/usr/bin/python3
"""Setting an aggregated bandwidth cap while one host is down stops the policy's other disks.

An aggregated policy has a busy disk on host-0 and an idle disk on host-1. host-1 dies, and the
operator sets a cap of 100 MiB/s, far above the load. The unconfirmed old share of the dead host
counts as the whole cap, so the disk on the healthy host gets 1 byte per second.
--lower starts with a cap of 400 MiB/s instead of none. --control leaves host-1 running.
"""

import time

from rate_harness import Cluster, NbdClient, find_longest_gap, run_main, start_thread

SECONDS = 40


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run(
            *("policy", "create", "tenant", "--type", "aggregated", "--reservation", 1000),
            *("--bandwidth", "400M" if arguments.lower else 0),
        )
        client = NbdClient(cluster.add_disk("busy", "host-0", "--policy", "tenant"))
        cluster.add_disk("idle", "host-1", "--policy", "tenant")
        start_thread(client.run_poisson, SECONDS + 15, burst_rate=300)
        time.sleep(3)
        if not arguments.control:
            cluster.control("kill", "host-1")
        time.sleep(3)
        result = cluster.run("policy", "set", "tenant", "--bandwidth", "100M", check=False)
        print("policy set:", result.returncode, repr(result.stderr))
        start_time = time.monotonic()
        time.sleep(SECONDS)
        gap = find_longest_gap(client, start_time, time.monotonic())
        flow = cluster.get_flow("busy")
        event_count = len(cluster.list_unmet_events())
        print("flow:", flow)
    return (
        gap > 10,
        (
            "expected 300 reads/s of 8 KiB under a cap of 100 MiB/s with no stall over 10 s, got a"
            f" stall of {gap:.1f} s in {SECONDS} s, status {flow['status']} and {event_count} unmet"
            " events"
        ),
    )


run_main(run_test, __doc__, lambda parser: parser.add_argument("--lower", action="store_true"))
