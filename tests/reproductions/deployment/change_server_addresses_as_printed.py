#!/usr/bin/python3
"""The printed steps for new addresses of two servers stall every disk (O19, O18, B3).

`config generate` prints the restarts of all such servers before the first `server update`. A server
is unreachable between the two, but rejoins for 2 s at a time, so `flowdisk wait` returns. The
second restart then takes a second server out. --control runs each server's update before its start,
as docs/operations.md says."""

from deployed_cluster import run_script
from printed_steps import follow_steps

NAMES = ("server-0", "server-1")


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    for name in NAMES:
        pool.sections["servers"][name]["address"] = pool.allocate_address()
    result = pool.generate_files(check=False)
    if result.returncode != 0:
        return False, f"expected no stall or a refusal, got the refusal {result.stderr.strip()}"
    failures = []
    if is_control:
        for name in NAMES:
            pool.stop_node(name)
            pool.install_files(name)
            pool.run_command("server", "update", name)
            pool.start_node(name)
            pool.wait_until_ready()
    else:
        failures = follow_steps(pool, result.stdout, pause_seconds=12, wait_seconds=30)
    pool.wait_until_ready(60, check=False)
    stall = workload.take_longest_stall()
    return (
        bool(stall > 10 or failures or workload.failures),
        (
            f"expected no failed step and a stall under 10 s, got a stall of {stall:.1f} s, "
            f"failed commands {failures}, I/O failures {workload.failures[:3]}"
        ),
    )


run_script(run_scenario, server_size="64M")
