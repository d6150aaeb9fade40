#!/usr/bin/python3
"""A reserved disk misses its reservation at the end of a burst, after a slowdown, with no event.

The disk writes in bursts of 3 s with 7 s between them. In each burst it first gets surplus, and
then one device slows down for the last 1.5 s. The windows that miss are those that the surplus has
left. They end while the disk is idle, and the agent does not evaluate them. --control leaves the
slowdowns out.
"""

from rate_harness import run_main
from scenario_harness import make_options, run_scenario


def run_test(arguments):
    groups = [
        dict(
            name="bursty",
            count=1,
            reservation=700,
            sizes="8K",
            write_share=1,
            on_seconds=3,
            off_seconds=7,
        ),
    ]
    faults = []
    for start in (10, 20):
        faults.append(
            dict(time=start + 1.5, action="slow", nodes="server-1", speed=arguments.speed)
        )
        faults.append(dict(time=start + 3.5, action="slow", nodes="server-1", speed=1.0))
    result = run_scenario(
        32, dict(servers=3, server_iops=1000), groups, [] if arguments.control else faults
    )
    reporting = result.get_promise("reporting")
    return (
        reporting["status"] == "broken",
        (
            "expected an event for every miss, got a window at"
            f" {result.figures.get('lowest_reservation_ratio', 1):.0%} of the owed units, and"
            f" {reporting['description']}"
        ),
    )


run_main(run_test, __doc__, make_options(speed=0.3))
