#!/usr/bin/python3
"""A device at 30% of its speed stays in the pool, and unreserved writers stall for over 10 s.

Six servers, 38% reserved. 85 unreserved disks each write 128 KiB 1.5 times a second, beside
six backups. One device slows down at 5 s. --control leaves the slowdown out.
"""

from rate_harness import run_main
from scenario_harness import make_options, run_scenario


def run_test(arguments):
    reservation = int(arguments.reserved_share * 6 * arguments.server_iops / 1.3 / 8)
    groups = [
        dict(
            name="gold",
            count=8,
            reservation=reservation,
            rate=int(0.95 * reservation),
            poisson=True,
            write_share=0.3,
            queue_depth=32,
        ),
        dict(name="backup", count=6, sizes="256K", queue_depth=4),
        dict(
            name="writer",
            count=arguments.writers,
            sizes="128K",
            write_share=1,
            rate=24,
            queue_depth=16,
            working_set="512K",
            prefill=False,
        ),
    ]
    fault = dict(time=5, action="slow", nodes="server-1", speed=arguments.speed, failover=True)
    result = run_scenario(
        45,
        dict(servers=6, server_iops=arguments.server_iops),
        groups,
        [] if arguments.control else [fault],
    )
    stall = result.figures["longest_stall_seconds"]
    return (
        stall > 10,
        (
            f"expected a stall of at most 10 s, got {stall:.1f} s and"
            f" {result.figures['server_down_events']:.0f} evictions with"
            f" {result.get_reserved_share(20):.0%} of the live capacity reserved"
        ),
    )


run_main(
    run_test, __doc__, make_options(server_iops=1500, writers=85, speed=0.3, reserved_share=0.38)
)
