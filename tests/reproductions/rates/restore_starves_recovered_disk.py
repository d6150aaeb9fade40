#!/usr/bin/python3
"""A metadata restore while a host is down gives a running disk 1 byte/s (B3, O27).

The first disk had the whole aggregated cap at the backup, and is idle when its host fails. The
second one was created after the backup, and is busy. --control leaves the first disk's host up.
--detached creates the second disk before the backup, and attaches it afterwards.
"""

import time

from rate_harness import Cluster, NbdClient, find_longest_gap, run_main, start_thread

MEASUREMENT_SECONDS = 30


def run_test(arguments):
    with Cluster() as cluster:
        backup_path = cluster.root / "metadata.json"
        cluster.run("policy", "create", "tenant", "--type=aggregated", "--bandwidth=4M")
        cluster.add_disk("first", "host-0", "--policy=tenant")
        commands = [
            ["metadata", "backup", backup_path],
            ["disk", "create", "second", "--size=1G", "--policy=tenant"],
        ]
        for command in reversed(commands) if arguments.detached else commands:
            cluster.run(*command)
        second = NbdClient(cluster.attach_disk("second", "host-1"))
        start_thread(second.run_closed_loop, 120)
        time.sleep(5)
        if not arguments.control:
            cluster.control("kill", "host-0")
        cluster.control("kill", "manager-0")
        print("completions before the restore:", len(second.completions))
        cluster.restore_metadata(backup_path)
        start_time = time.monotonic()
        time.sleep(MEASUREMENT_SECONDS)
        seconds = find_longest_gap(second, start_time, time.monotonic())
        print(cluster.run("disk", "list").stdout + cluster.run("flow", "list").stdout)
    return seconds > 10, f"expected a completion every 10 s, got a gap of {seconds:.1f} s"


run_main(run_test, __doc__, lambda parser: parser.add_argument("--detached", action="store_true"))
