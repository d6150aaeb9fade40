#!/usr/bin/python3
"""N7: after a metadata restore, every clone keeps its contents and every snapshot is listed.

After the backup, db@mon is cloned to `archive`, which gets a snapshot, and db is deleted. The clone
is not attached. The restore, `orphan recover` and the documented second deletion of db follow.
--control attaches and detaches the clone once, without a write."""

import time

from deployed_cluster import log_message, run_script
from restore_helpers import detach_disk, recover_orphans
from restore_steps import attach_disk, read_block, restore_metadata, write_block


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    write_block(pool.create_attached_disk("db", size="8M"), "contents")
    detach_disk(pool, "db")
    pool.run_command("metadata", "backup", backup_path)
    pool.run_command("snapshot", "create", "db@mon")
    pool.run_command("disk", "create", "archive", "--from", "db@mon")
    if is_control:
        read_block(attach_disk(pool, "archive", "host-0"))
        detach_disk(pool, "archive")
    pool.run_command("snapshot", "create", "archive@first")
    snapshot_id = pool.run_json("snapshot", "list", "archive")[0]["id"]
    pool.run_command("disk", "delete", "db")

    restore_metadata(pool, backup_path)
    pool.wait_until_ready()
    log_message(f"orphans: {recover_orphans(pool, '8M')}")
    pool.run_command("disk", "delete", "db", "--purge")
    time.sleep(3)
    names = [disk["name"] for disk in pool.run_json("disk", "list")]
    contents = [read_block(attach_disk(pool, name, "host-0", "--force")) for name in names]
    has_snapshot = snapshot_id in [entry["id"] for entry in pool.run_json("snapshot", "list")]
    log_message(
        f"used bytes: {[server['used_bytes'] for server in pool.run_json('server', 'list')]}"
    )
    return contents != ["contents"] or not has_snapshot, (
        f"expected the clone with 'contents' and its snapshot, got the disks {names} with "
        f"{contents} and {'the' if has_snapshot else 'no'} snapshot"
    )


run_script(run_scenario)
