#!/usr/bin/python3
"""An aggregated limit is exceeded after a disk that is ahead of its rate leaves the policy (L7).

Two disks share a limit of 200. The first reads 3 MiB and leaves, and the second then saturates.
--variant selects how the first leaves. --control only detaches it.
"""

import time

from agent_pool import wait_until
from rate_harness import MIB, READ, Cluster, NbdClient, list_window_units, run_main

LIMIT = 200
VARIANTS = ["policy-change", "set-policy", "forced", "manager-restart"]


def run_test(arguments):
    variant = None if arguments.control else arguments.variant
    with Cluster() as cluster:
        cluster.run("policy", "create", "tenant", "--type=aggregated", f"--limit={LIMIT}")
        cluster.run("policy", "create", "other", f"--limit={LIMIT}")
        first = NbdClient(cluster.add_disk("first", "host-0", "--policy=tenant"))
        second = NbdClient(cluster.add_disk("second", "host-1", "--policy=tenant"))
        time.sleep(7)
        start_time = time.monotonic()
        first.submit_request(READ, 3 * MIB)
        first.wait_for_replies()
        first.close()
        if variant == "set-policy":
            cluster.run("disk", "set-policy", "first", "--policy=other")
        elif variant == "forced":
            cluster.control("kill", "host-0")
            cluster.run("disk", "detach", "first", "--force")
        else:
            wait_until(
                lambda: cluster.run("disk", "detach", "first", check=False).returncode == 0,
                "the detachment",
            )
        if variant not in (None, "set-policy"):
            cluster.run("disk", "delete", "first")
        if variant == "policy-change":
            cluster.run("policy", "set", "tenant", "--weight=2")
        elif variant == "manager-restart":
            cluster.control("stop", "manager-0")
            cluster.control("start", "manager-0")
        second.run_closed_loop(14)
        end_time = time.monotonic()
        units = max(list_window_units([first, second], start_time, end_time))
        print("units/s:", list_window_units([first, second], start_time, end_time, 1, 1))
    return units > 1.02 * 5 * LIMIT, f"expected at most {5 * LIMIT} units in 5 s, got {units}"


def add_arguments(parser):
    parser.add_argument("--variant", choices=VARIANTS, default=VARIANTS[0])


run_main(run_test, __doc__, add_arguments)
