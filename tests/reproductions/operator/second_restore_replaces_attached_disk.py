#!/usr/bin/python3
"""O27, N7: a disk that a VM uses keeps its record and data after a metadata restore.

Disk db is created, snapshotted and rolled back after the backup. A restore and `orphan recover`
give its snapshot to a disk `recovered-ID`, on which a VM then runs. A second restore of the same
backup, and the same `orphan recover`, follow. --control takes a new backup between the restores.
--without-orphan has db and its snapshot in the backup, so that no `orphan recover` is needed; the
result then depends on whether the host or the last server reports first."""

import sys
import time

from deployed_cluster import SetupError, log_message, run_script
from restore_helpers import detach_disk, recover_orphans
from restore_steps import attach_disk, read_block, restore_metadata, write_block


def restore_and_recover(pool, backup_path):
    restore_metadata(pool, backup_path)
    pool.wait_until_ready()
    recover_orphans(pool, "8M")
    time.sleep(2)
    disks = pool.run_json("disk", "list")
    log_message(f"disks: {[(disk['name'], disk['id'], disk['host']) for disk in disks]}")
    return disks


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    write_block(pool.create_attached_disk("db", size="8M"), "old")
    pool.run_command("snapshot", "create", "db@mon")
    if "--without-orphan" in sys.argv:
        pool.run_command("metadata", "backup", backup_path)
    detach_disk(pool, "db")
    pool.run_command("snapshot", "rollback", "db@mon")

    restore_and_recover(pool, backup_path)
    name = pool.run_json("snapshot", "list")[0]["disk"]
    disk_id = pool.run_json("disk", "show", name)["id"]
    socket_path = attach_disk(pool, name, "host-0")
    if read_block(socket_path) != "old":
        raise SetupError(f"disk {name} lacks the contents of its snapshot")
    write_block(socket_path, "new")
    if is_control:
        pool.run_command("metadata", "backup", backup_path)

    disks = restore_and_recover(pool, backup_path)
    orphan_ids = [orphan["id"] for orphan in pool.run_json("orphan", "list")]
    is_listed = disk_id in [disk["id"] for disk in disks] + orphan_ids
    try:
        export_contents = read_block(socket_path)
    except OSError as error:
        export_contents = type(error).__name__
    if not is_listed:
        log_message(f"disk {name} now reads '{read_block(attach_disk(pool, name, 'host-0'))}'")
    return not is_listed or export_contents != "new", (
        f"expected disk {disk_id} to be listed and its export to read 'new', got "
        f"{'a listed disk' if is_listed else 'neither a disk nor an orphan'} and "
        f"'{export_contents}'"
    )


run_script(run_scenario)
