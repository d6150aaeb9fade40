#!/usr/bin/python3
"""A fenced host that returns renames a disk that `orphan recover` has named (O29).

The host reports an attachment that was ended by force before the restore. --control deletes the
host's state before its return."""

import shutil
import signal
import time

from deployed_cluster import log_message, run_script
from restore_steps import attach_disk, restore_metadata, write_block


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    write_block(pool.create_attached_disk("earlier"), "contents")
    disk_id = pool.run_json("disk", "show", "earlier")["id"]
    pool.stop_node("host-0", signal.SIGKILL)
    pool.run_command("disk", "detach", "earlier", "--force")
    restore_metadata(pool, backup_path)
    pool.run_command("orphan", "recover", disk_id, "chosen", "--size", "64M", "--force")
    if is_control:
        shutil.rmtree(pool.get_state_directory("host-0"))
    pool.start_node("host-0")
    pool.wait_until_ready()
    time.sleep(5)
    log_message(pool.run_command("disk", "list").stdout)
    is_attached = bool(attach_disk(pool, "chosen", "host-1"))
    return not is_attached, f"expected to attach the disk 'chosen', got is_attached={is_attached}"


run_script(run_scenario, hosts=2, server_size="64M")
