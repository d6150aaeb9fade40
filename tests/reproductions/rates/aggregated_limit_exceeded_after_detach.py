#!/usr/bin/python3
"""A detach frees a disk's share of an aggregated limit without waiting for the disk's lead.

No fault. Two disks share a limit of 200 IOPS. The first reads 3 MiB (384 units, within the window
budget of its share of 100 IOPS), disconnects and is detached. The second then saturates the whole
limit at once. --control leaves the first disk attached, so its share shrinks by a confirmed
decrease.
"""

import time

from rate_harness import MIB, READ, Cluster, NbdClient, list_window_units, run_main

LIMIT = 200


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("policy", "create", "tenant", "--type", "aggregated", "--limit", LIMIT)
        first = NbdClient(cluster.add_disk("first", "host-0", "--policy", "tenant"))
        second = NbdClient(cluster.add_disk("second", "host-1", "--policy", "tenant"))
        time.sleep(7)
        start_time = time.monotonic()
        first.submit_request(READ, 3 * MIB)
        first.wait_for_replies()
        first.close()
        for _ in range(0 if arguments.control else 50):
            if cluster.run("disk", "detach", "first", check=False).returncode == 0:
                break
            time.sleep(0.05)
        second.run_closed_loop(12)
        units = max(list_window_units([first, second], start_time, time.monotonic()))
        print("units/s:", list_window_units([first, second], start_time, time.monotonic(), 1, 1))
    return (
        units > 1.02 * 5 * LIMIT,
        f"expected at most {5 * LIMIT} units in every 5 s window of the policy, got {units}",
    )


run_main(run_test, __doc__)
