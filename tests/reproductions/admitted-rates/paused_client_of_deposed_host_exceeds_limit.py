#!/usr/bin/python3
"""A paused client of a deposed host collects its replies while the new owner uses the whole limit.

A client sends 16 writes of 512 KiB to a disk with a limit of 250, and stops reading replies. The
disk is force-attached on another host and saturated there, and then the first client resumes.
--control lets the first client read its replies at once. --same-owner instead pauses one saturating
client repeatedly, without a move.
"""

import random
import time

from rate_harness import KIB, WRITE, Cluster, NbdClient, list_window_units, run_main, start_thread

LIMIT = 250


def run_test(arguments):
    with Cluster(server_iops=2000) as cluster:
        clients = [NbdClient(cluster.add_disk("disk", "host-0", "--limit", LIMIT))]
        start_time = time.monotonic()
        if arguments.same_owner:
            start_thread(clients[0].run_closed_loop, 45, 8 * KIB, 0.5)
            while time.monotonic() < start_time + 40:
                time.sleep(random.uniform(0.5, 6))
                clients[0].may_receive.clear()
                time.sleep(random.uniform(0.05, 0.7))
                clients[0].may_receive.set()
        else:
            if not arguments.control:
                clients[0].may_receive.clear()
            for _ in range(16):
                clients[0].submit_request(WRITE, 512 * KIB)
            time.sleep(8)
            clients.append(NbdClient(cluster.attach_disk("disk", "host-1", "--force")))
            start_thread(clients[1].run_closed_loop, 15)
            time.sleep(12)
            clients[0].may_receive.set()
            time.sleep(2)
        peak_units = max(list_window_units(clients, start_time, time.monotonic(), step=0.01))
    return (
        peak_units > 5 * LIMIT,
        f"expected at most {5 * LIMIT} units in a window, got {peak_units}",
    )


run_main(run_test, __doc__, lambda parser: parser.add_argument("--same-owner", action="store_true"))
