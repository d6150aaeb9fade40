#!/usr/bin/python3
"""Disks that share a limit exceed it together, with no fault, if a request costs over 5 s of a
disk's share.

Each disk waits for its request's whole cost at its own share, and disks that start together
complete together. Every request is far below the policy's window budget. --control reads 64 KiB.
"""

import time

from rate_harness import KIB, Cluster, NbdClient, list_window_units, run_main, start_thread
from scenario_harness import make_options

SECONDS = 45


def run_test(arguments):
    length = (64 if arguments.control else arguments.request_kib) * KIB
    with Cluster(server_iops=5000) as cluster:
        cluster.run(
            "policy", "create", "tenant", "--type", "aggregated", "--limit", arguments.limit
        )
        clients = [
            NbdClient(
                cluster.add_disk(f"disk-{index}", f"host-{index % 2}", "--policy", "tenant"),
                depth=1,
            )
            for index in range(arguments.disks)
        ]
        time.sleep(2)
        start_time = time.monotonic()
        for client in clients:
            start_thread(client.run_closed_loop, SECONDS, length)
        time.sleep(SECONDS)
        peak_units = max(list_window_units(clients, start_time, start_time + SECONDS))
    budget = 5 * arguments.limit
    return (
        peak_units > 1.01 * budget,
        (
            f"expected at most {budget} units in a window with requests of"
            f" {length // (8 * KIB)} units, got {peak_units} ({peak_units / budget:.0%})"
        ),
    )


run_main(run_test, __doc__, make_options(limit=200, disks=20, request_kib=1024))
