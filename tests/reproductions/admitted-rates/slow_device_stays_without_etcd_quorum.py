#!/usr/bin/python3
"""While etcd is paused, a slow device is not evicted, and reservations miss beyond the 10 s
exemption.

Four servers, 40% reserved. etcd is paused from 3 s to 28 s, and one device falls to 12% at 4 s.
Only windows from 15 s to 28 s count. --control leaves the pause out.
"""

from rate_harness import run_main
from scenario_harness import describe_windows, make_groups, run_scenario


def run_test(arguments):
    groups = make_groups("gold", 4, 3, reservation=int(0.4 * 1000 / 1.5), write_share=0.5)
    faults = [dict(time=4, action="slow", nodes="server-1", speed=0.12, failover=True)]
    if not arguments.control:
        faults = [
            dict(time=3, action="pause", nodes="etcd-0"),
            *faults,
            dict(time=28, action="resume", nodes="etcd-0"),
        ]
    result = run_scenario(30, dict(servers=4, server_iops=1000), groups, faults)
    missed_count, text = describe_windows(result.list_windows("gold", 15, 28))
    return missed_count > 0, f"expected no miss with 51% of the live capacity reserved, got {text}"


run_main(run_test, __doc__)
