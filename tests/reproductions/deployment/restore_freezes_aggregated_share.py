#!/usr/bin/python3
"""A restore makes an idle disk's share of an aggregated limit its permanent limit (O27).

The disk is created after the backup, with a policy that the backup has. --control creates it before
the backup."""

import time

from deployed_cluster import log_message, run_script
from restore_steps import read_block, restore_metadata

LIMIT = 2000
MEASUREMENT_SECONDS = 10


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.run_command("policy", "create", "tenant", "--type", "aggregated", "--limit", LIMIT)
    options = ("--policy", "tenant")
    socket_path = pool.create_attached_disk("busy", options=options)
    workload = pool.start_workload(socket_path, byte_count=1 << 20, interval_seconds=0)
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    paths = [pool.create_attached_disk(f"idle-{index}", options=options) for index in range(10)]
    time.sleep(6)
    if is_control:
        pool.run_command("metadata", "backup", backup_path)
    restore_metadata(pool, backup_path)
    workload.stop_requests()
    log_message(pool.run_command("disk", "list").stdout)
    read_count = 0
    deadline = time.monotonic() + MEASUREMENT_SECONDS
    while time.monotonic() < deadline:
        read_block(paths[0])
        read_count += 1
    iops = read_count / MEASUREMENT_SECONDS
    return iops < LIMIT / 10, f"expected up to {LIMIT} IOPS for the only active disk, got {iops}"


run_script(run_scenario, server_size="64M")
