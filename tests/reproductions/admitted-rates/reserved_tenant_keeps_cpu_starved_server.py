#!/usr/bin/python3
"""A server with a small CPU quota stays in the pool beside a reserved tenant, and other disks miss.

Six servers, half reserved by eight disks. A tenant's two disks reserve 500 IOPS each. At 5 s one
server is moved into a cgroup with a CPU quota. Only windows that start after 16 s count. --control
leaves the tenant out. Requires root and the cpu controller of cgroup v1 or v2.
"""

import os
import time
from pathlib import Path

import psutil
from rate_harness import run_main
from scenario_harness import describe_windows, make_groups, make_options, run_scenario

SECONDS = 35
TENANTS = dict(
    large=dict(sizes="16M", queue_depth=2, working_set="32M"),
    sector=dict(sizes="512", queue_depth=256, working_set="4K"),
    trims=dict(
        sizes="256K",
        queue_depth=32,
        write_share=0.5,
        trim_share=0.25,
        zero_share=0.25,
        working_set="16M",
    ),
)


def run_test(arguments):
    is_version_1 = Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists()
    cgroup = Path("/sys/fs/cgroup", "cpu" if is_version_1 else "", f"flowdisk-quota-{os.getpid()}")

    def throttle_server(directory):
        time.sleep(5)
        config_path = str(next(directory.glob("*/nodes/server-1/node.toml")))
        pid = next(
            entry.pid
            for entry in psutil.process_iter(["cmdline"])
            if config_path in (entry.info["cmdline"] or [])
        )
        (cgroup / "cgroup.procs").write_text(str(pid))

    groups = make_groups(
        "gold",
        8,
        3,
        reservation=int(0.5 * 6 * 2000 / 1.3 / 8),
        write_share=0.3,
        queue_depth=16,
        sizes="8K",
    )
    groups.append(dict(name="backup", count=6, sizes="256K", queue_depth=4))
    if not arguments.control:
        groups.append(
            dict(name="tenant", count=2, reservation=500, write_share=1, prefill=False)
            | TENANTS[arguments.tenant]
        )
    cgroup.mkdir()
    try:
        if is_version_1:
            (cgroup / "cpu.cfs_period_us").write_text(str(arguments.period_us))
            (cgroup / "cpu.cfs_quota_us").write_text("1000")
        else:
            (cgroup / "cpu.max").write_text(f"1000 {arguments.period_us}")
        result = run_scenario(
            SECONDS,
            dict(servers=6, server_iops=2000, server_size="192M"),
            groups,
            on_workload_start=throttle_server,
        )
    finally:
        cgroup.rmdir()
    missed_count, text = describe_windows(result.list_windows("gold", 16, SECONDS))
    return (
        missed_count > 0,
        (
            "expected an eviction and no miss with a CPU quota of"
            f" {1000 / arguments.period_us:.1%}, got"
            f" {result.figures['server_down_events']:.0f} evictions and {text}"
        ),
    )


run_main(run_test, __doc__, make_options(tenant="large", period_us=16_000))
