#!/usr/bin/python3
"""Lowering a limit and raising it again erases the disk's recent charges.

No fault. A disk with a limit of 200 IOPS reads 4 MiB (512 units, half of a window's budget) and
then saturates the limit with 8 KiB reads. Meanwhile its limit is set to 10 and back to 200, so it
never exceeds 200. --control leaves the limit unchanged.
"""

import time

from rate_harness import MIB, READ, Cluster, NbdClient, list_window_units, run_main, start_thread

LIMIT = 200


def run_test(arguments):
    with Cluster() as cluster:
        client = NbdClient(cluster.add_disk("limited", "host-0", "--limit", LIMIT))
        time.sleep(6)
        start_time = time.monotonic()
        client.submit_request(READ, 4 * MIB)
        client.wait_for_replies()
        thread = start_thread(client.run_closed_loop, 10)
        for limit in [] if arguments.control else [10, LIMIT]:
            cluster.run("disk", "set-policy", "limited", "--limit", limit)
            time.sleep(0.2)
        thread.join()
        units = max(list_window_units([client], start_time, time.monotonic()))
        print("units/s:", list_window_units([client], start_time, time.monotonic(), 1, 1))
    return (
        units > 1.02 * 5 * LIMIT,
        f"expected at most {5 * LIMIT} units in every 5 s window, got {units}",
    )


run_main(run_test, __doc__)
