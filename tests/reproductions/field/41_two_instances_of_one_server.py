#!/usr/bin/python3
"""Two processes run as server-0: the original, and a copy on an older device image at a new address
(D4, D13, B1).

The original is paused while the copy takes over, and then resumes. Only one may serve, without
repeated joins.
--crash-partner also kills server-1 for 15 s while both run.
--control starts the second process on the original's device file instead, which must be refused.
"""

import shutil
import signal
import subprocess
import sys
import time

from deployed_cluster import log_message, run_script, wait_until
from verified_disk import finish_workload


def count_joins(pool):
    return sum(event["type"] == "server_up" for event in pool.run_json("event", "list"))


def run_scenario(pool, is_control):
    original_device, copied_device = pool.root / "original.device", pool.root / "copied.device"
    entry = pool.sections["servers"]["server-0"]
    entry["device"] = str(original_device)
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.01)
    pool.stop_node("server-0")
    subprocess.run(["cp", "--sparse=always", original_device, copied_device], check=True)
    pool.start_node("server-0")
    time.sleep(20)
    pool.wait_until_ready()
    entry.update(
        address=pool.allocate_address(),
        device=str(original_device if is_control else copied_device),
    )
    pool.generate_files()
    shutil.copytree(pool.output_directory / "nodes/server-0", pool.get_installed_directory("copy"))
    if not is_control:
        pool.processes["server-0"].send_signal(signal.SIGSTOP)
        pool.run_command("server", "update", "server-0")
    with pool.lock:
        pool.launch_options["copy"] = (pool.program, {})
        pool.spawn_process("copy")
    time.sleep(5)
    pool.wait_until_ready()
    join_count = count_joins(pool)
    pool.processes["server-0"].send_signal(signal.SIGCONT)
    ready_samples = []
    for second in range(15 if is_control else 60):
        time.sleep(1)
        if "--crash-partner" in sys.argv and second == 8:
            pool.stop_node("server-1", signal.SIGKILL)
        if "--crash-partner" in sys.argv and second == 23:
            log_message(f"without server-1: {pool.run_json('status')['problems']}")
            pool.start_node("server-1")
        ready_samples.append(pool.run_json("status")["ready"])
    join_count = count_joins(pool) - join_count
    log_message(f"original:\n{pool.read_log('server-0', 12)}\ncopy:\n{pool.read_log('copy', 12)}")
    log_message(
        pool.run_command("event", "list").stdout + pool.run_command("server", "list").stdout
    )
    pool.stop_node("copy", signal.SIGKILL)
    time.sleep(5)
    is_rebuilt = wait_until(lambda: pool.run_json("status")["degraded_groups"] == 0, 60)
    if is_rebuilt:
        pool.stop_node("server-1", signal.SIGKILL)
        time.sleep(12)
    has_failed, summary = finish_workload(workload)
    return (
        has_failed or join_count > 1 or not is_rebuilt,
        (
            f"expected one stable instance, got {join_count} joins while both ran, a pool that was"
            f" not ready in {ready_samples.count(False)} of {len(ready_samples)} samples, exits"
            f" {sorted(pool.exit_codes)}, is_rebuilt={bool(is_rebuilt)}, and {summary}"
        ),
    )


run_script(run_scenario, servers=4, server_size="128M")
