#!/usr/bin/python3
"""With no fault and about 88% reserved, unreserved disks that write 1 MiB at depth 1 stall for over
10 s.

The surplus cannot serve one request of every waiting disk in time, and overdue requests take
nothing from the reservations. --control has 10 writers.
"""

from rate_harness import run_main
from scenario_harness import make_options, run_scenario


def run_test(arguments):
    writer_count = 10 if arguments.control else arguments.writers
    groups = [
        dict(
            name="gold",
            count=8,
            reservation=int(0.875 * 4 * arguments.server_iops / 1.3 / 8),
            write_share=0.3,
            prefill=False,
        ),
        dict(
            name="backup",
            count=writer_count,
            sizes="1M",
            queue_depth=1,
            write_share=1,
            working_set="1M",
            prefill=False,
            start=3,
        ),
    ]
    result = run_scenario(35, dict(servers=4, server_iops=arguments.server_iops), groups)
    stall = result.figures["longest_stall_seconds"]
    return (
        stall > 10,
        (
            f"expected a stall of at most 10 s with {writer_count} writers and "
            f"{result.get_reserved_share(30):.0%} reserved, got {stall:.1f} s"
        ),
    )


run_main(run_test, __doc__, make_options(server_iops=2500, writers=60))
