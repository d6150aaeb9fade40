#!/usr/bin/python3
"""A recovered orphan is purged without --force while a VM on an unreported host uses it (O27).

The agent of the VM is down during the restore and `orphan recover --force`. --attach attaches the
disk to another host without --force instead. --detach runs `disk detach --force`, which must fence
the VM. --control restarts the manager after the recovery, so that the servers report the owner."""

import signal
import sys
import time

from deployed_cluster import log_message, run_script
from restore_steps import restore_metadata


def select_command():
    if "--attach" in sys.argv:
        return "disk attach data --host host-1"
    return "disk detach data --force" if "--detach" in sys.argv else "disk delete data --purge"


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    workload = pool.start_workload(pool.create_attached_disk("data"), byte_count=4 << 20)
    disk_id = pool.run_json("disk", "show", "data")["id"]
    pool.stop_node("host-0", signal.SIGKILL)
    restore_metadata(pool, backup_path)
    pool.run_command("orphan", "recover", disk_id, "data", "--size", "64M", "--force")
    if is_control:
        pool.restart_node("manager-0")
    time.sleep(10)
    command = select_command()
    result = pool.run_command(*command.split(), check=False)
    log_message(result.stdout + result.stderr)
    pool.start_node("host-0")
    time.sleep(6)
    completion_count = workload.completion_count
    time.sleep(4)
    has_io = workload.completion_count > completion_count
    expects_io = "--force" not in command
    return has_io != expects_io, (
        f"expected has_io={expects_io} after '{command}', got status {result.returncode} and"
        f" has_io={has_io}"
    )


run_script(run_scenario, hosts=2, server_size="64M")
