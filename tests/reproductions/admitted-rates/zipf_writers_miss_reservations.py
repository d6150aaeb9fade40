#!/usr/bin/python3
"""Admitted reservations miss, with no fault, where the hottest stripes of several disks share a
server.

32 reserved disks of depth 32 with 70% writes and Zipf offsets run on six servers, beside a storm.
Placement is random, so the depth of the miss varies. --control uses uniform offsets.
"""

from rate_harness import run_main
from scenario_harness import describe_windows, make_groups, make_options, run_scenario

SECONDS = 25


def run_test(arguments):
    reservation = int(arguments.reserved_share * 6 * 2000 / 1.7 / arguments.disks)
    skew = {} if arguments.control else dict(zipf=arguments.zipf)
    groups = make_groups(
        "gold",
        arguments.disks,
        3,
        reservation=reservation,
        write_share=0.7,
        queue_depth=32,
        prefill=False,
        **skew,
    )
    groups.append(dict(name="backup", count=4, sizes="256K", queue_depth=4, write_share=0.5))
    result = run_scenario(SECONDS, dict(servers=6, server_iops=2000, server_size="192M"), groups)
    missed_count, text = describe_windows(result.list_windows("gold", 5, SECONDS))
    reserved_share = result.get_reserved_share(SECONDS - 2)
    return (
        missed_count > 0 and reserved_share < 0.9,
        f"expected no miss with {reserved_share:.0%} reserved, got {text}",
    )


run_main(run_test, __doc__, make_options(zipf=1.5, reserved_share=0.83, disks=32))
