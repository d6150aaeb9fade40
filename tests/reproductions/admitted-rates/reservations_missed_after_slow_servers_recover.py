#!/usr/bin/python3
"""Reservations still miss more than 10 s after two slow servers have recovered.

Eight servers, about 88% reserved by disks of depth 16 with 70% writes, and a backup storm. Two
devices run at a quarter of their speed from 5 s to 20 s. Only windows that start after 30 s count.
--control leaves the slowdown out.
"""

from rate_harness import run_main
from scenario_harness import describe_windows, make_groups, make_options, run_scenario

SECONDS = 50
DISK_COUNT = 12


def run_test(arguments):
    reservation = int(arguments.reserved_share * 8 * arguments.server_iops / 1.7 / DISK_COUNT)
    groups = make_groups(
        "gold",
        DISK_COUNT,
        3,
        reservation=reservation,
        write_share=0.7,
        working_set=arguments.working_set,
        prefill=False,
    )
    groups.append(dict(name="backup", count=4, sizes="256K", queue_depth=4, write_share=0.5))
    faults = [
        dict(time=5, action="slow", nodes="server-{1..2}", speed=0.25, failover=True),
        dict(time=20, action="slow", nodes="server-{1..2}", speed=1.0),
    ]
    result = run_scenario(
        SECONDS,
        dict(servers=8, server_iops=arguments.server_iops, server_size="192M"),
        groups,
        [] if arguments.control else faults,
    )
    missed_count, text = describe_windows(result.list_windows("gold", 30, SECONDS))
    reserved_share = arguments.reserved_share
    return (
        missed_count > 0 and reserved_share < 0.9,
        (
            "expected no miss from 10 s after the recovery at 20 s with"
            f" {reserved_share:.0%} reserved, got {text}"
        ),
    )


run_main(run_test, __doc__, make_options(server_iops=1000, reserved_share=0.875, working_set="4M"))
