#!/usr/bin/python3
"""A new client `address` for every etcd member is accepted, and its steps cut all nodes off from
etcd (O19, O18, B3).

After the first printed step no manager leads, so the `flowdisk wait` of the rolling restart never
returns, and no server can be evicted. --control changes one member's address."""

import signal
import time

from deployed_cluster import run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    for keys in list(pool.sections["etcd"].values())[: 1 if is_control else 3]:
        keys["address"] += ":2379"
    result = pool.generate_files(check=False)
    if result.returncode != 0:
        return (
            False,
            f"expected a working pool or a refusal, got the refusal {result.stderr.strip()}",
        )
    follow_steps(pool, result.stdout.splitlines()[0])
    wait_status = pool.wait_until_ready(20, check=False).returncode
    pool.stop_node("server-0", signal.SIGKILL)
    time.sleep(20)
    stall = workload.take_longest_stall()
    return (
        wait_status != 0 or stall > 10,
        (
            "expected a ready pool after the first step and a stall under 10 s after a server's"
            f" crash, got status {wait_status} of 'flowdisk wait' and a stall of {stall:.1f} s"
        ),
    )


run_script(run_scenario, etcd=3, server_size="64M")
