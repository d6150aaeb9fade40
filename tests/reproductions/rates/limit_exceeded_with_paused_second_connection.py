#!/usr/bin/python3
"""Requests on one connection make the limiter forget the unread replies of another.

A disk has a limit of 500 IOPS. A reader sends 16 reads of 1 MiB and pauses. The VM's connection
then saturates the limit, and each of its requests counts one of the reader's replies as seen. When
the reader resumes, its replies come on top of a full window. --control leaves the pause out.
"""

import time

from rate_harness import MIB, READ, Cluster, NbdClient, list_window_units, run_main, start_thread

LIMIT = 500


def run_test(arguments):
    with Cluster() as cluster:
        path = cluster.add_disk("limited", "host-0", "--limit", LIMIT)
        client, reader = NbdClient(path), NbdClient(path)
        start_time = time.monotonic()
        if not arguments.control:
            reader.may_receive.clear()
        for _ in range(16):
            reader.submit_request(READ, MIB)
        time.sleep(7)
        thread = start_thread(client.run_closed_loop, 22)
        time.sleep(15)
        reader.may_receive.set()
        thread.join()
        units = max(list_window_units([client, reader], start_time, time.monotonic()))
    return (
        units > 1.05 * 5 * LIMIT,
        f"expected at most {5 * LIMIT} units in every 5 s window of both connections, got {units}",
    )


run_main(run_test, __doc__)
