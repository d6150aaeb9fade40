#!/usr/bin/python3
"""A much too slow server is not evicted during a rebuild, so reservations miss and writers stall.

Six servers, 40% reserved. One server is killed at 4 s, and another device falls to 5% at 5 s. Only
windows that start after 16 s count. --control leaves the kill out, and the slow server is evicted.
"""

from rate_harness import run_main
from scenario_harness import describe_windows, make_groups, make_options, run_scenario

SECONDS = 50


def run_test(arguments):
    groups = make_groups(
        "gold", 6, 3, reservation=int(0.4 * 2000 / 1.3), write_share=0.3, working_set="8M"
    )
    groups.append(
        dict(
            name="backup",
            count=12,
            sizes="1M",
            queue_depth=2,
            write_share=1,
            sequential=True,
            working_set="4M",
        )
    )
    faults = [] if arguments.control else [dict(time=4, action="kill", nodes="server-0")]
    faults.append(
        dict(time=5, action="slow", nodes="server-1", speed=arguments.speed, failover=True)
    )
    faults.append(dict(time=SECONDS - 1, action="slow", nodes="server-1", speed=1.0))
    result = run_scenario(SECONDS, dict(servers=6, server_iops=2000), groups, faults)
    missed_count, text = describe_windows(result.list_windows("gold", 16, SECONDS - 1))
    stall = result.figures["longest_stall_seconds"]
    return (
        missed_count > 0 or stall > 10,
        (
            "expected no miss and a stall of at most 10 s with"
            f" {result.get_reserved_share(40):.0%} of the live capacity reserved, got {text}, a"
            f" stall of {stall:.1f} s and {result.get_status(47)['degraded_groups']} degraded"
            " groups at 47 s"
        ),
    )


run_main(run_test, __doc__, make_options(speed=0.05))
