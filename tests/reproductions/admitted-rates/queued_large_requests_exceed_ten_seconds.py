#!/usr/bin/python3
"""Unreserved requests of 1 MiB at a small queue depth take over 10 s in a storm.

Eight servers, 76% reserved, and 24 backups of depth 1, 2, 4 and 8. At 8 s one device falls to 40%
(--fault slow, crash or redirect). --check stall judges the time as a disk's oldest request, and
--check latency the time from submission. --control leaves the fault out.
"""

from rate_harness import run_main
from scenario_harness import make_options, run_scenario

FAULTS = dict(
    none=[],
    crash=[dict(time=8, action="kill", nodes="server-1")],
    slow=[dict(time=8, action="slow", nodes="server-1", speed=0.4, failover=True)],
    redirect=[dict(time=8, action="cut-path", nodes="host-{0..1}")],
)


def run_test(arguments):
    groups = [
        dict(
            name="gold",
            count=8,
            reservation=int(arguments.reserved_share * 1000 / 1.3),
            write_share=0.3,
        )
    ]
    for depth in (1, 2, 4, 8):
        groups.append(
            dict(
                name=f"backup{depth}",
                count=arguments.backups // 4,
                sizes="1M",
                queue_depth=depth,
                write_share=arguments.write_share,
                sequential=True,
                working_set="8M",
                start=2,
                prefill=False,
            )
        )
    result = run_scenario(
        40,
        dict(servers=8, server_iops=1000, server_size="192M"),
        groups,
        FAULTS["none" if arguments.control else arguments.fault],
    )
    latencies = {
        depth: round(result.get_max_latency(f"backup{depth}"), 1) for depth in (1, 2, 4, 8)
    }
    stall = result.figures["longest_stall_seconds"]
    return (
        (stall if arguments.check == "stall" else max(latencies.values())) > 10,
        (
            f"expected at most 10 s with {result.get_reserved_share(35):.0%} of the live capacity"
            f" reserved, got these longest latencies by depth: {latencies}, and {stall:.1f} s as a"
            " disk's oldest request"
        ),
    )


run_main(
    run_test,
    __doc__,
    make_options(fault="slow", reserved_share=0.76, backups=24, check="stall", write_share=1.0),
)
