#!/usr/bin/python3
"""A backup with a purge that an earlier restore has undone deletes later snapshots (N7, O38).

db has a clone, and is purged while no server can store the purge. The restore of an older backup
returns db, and the operator takes the snapshot db@later. Then the backup with the purge is
restored.

--variant rollback (default) writes to db before that snapshot, and then rolls db back to it.
--variant snapshot only takes the snapshot. --variant write leaves the rollback out.
--variant unused leaves db unused, and expects it as a disk or an orphan (docs/operations.md).
--control takes a new backup before the second restore.
"""

import os
import signal
import time

from catalog_steps import (
    DISK_SIZE,
    OFFSETS,
    count_labels,
    detach_disk,
    run_until_success,
    write_blocks,
)
from local_pool import LocalPool, SetupError, get_option, run_script


def restore_backup(pool, backup_path):
    """Requires a stopped manager and an empty etcd."""
    pool.run("metadata", "restore", backup_path)
    pool.control("start", "manager-0")
    pool.wait_until_ready()


def purge_and_erase_etcd(pool, backup_path):
    """Only the backup at `backup_path` keeps the purge of db."""
    process_ids = pool.get_process_ids()
    for server in pool.servers:
        os.kill(process_ids[server], signal.SIGSTOP)
    try:
        pool.run("disk", "delete", "db", "--purge")
        pool.run("metadata", "backup", backup_path)
        pool.control("kill", "manager-0")
        pool.erase_etcd()
    finally:
        for server in pool.servers:
            os.kill(process_ids[server], signal.SIGCONT)


def list_snapshots(pool):
    """Returns {id: DISK@NAME}."""
    return {item["id"]: item["snapshot"] for item in pool.get_json("snapshot", "list")}


def main(is_control):
    variant = get_option("--variant", "rollback")
    with LocalPool(server_iops=0) as pool:
        older_path, newer_path = pool.root / "older.json", pool.root / "newer.json"
        uri = pool.create_attached_disk("db", DISK_SIZE)
        write_blocks(uri, "base")
        pool.run("snapshot", "create", "db@base")
        pool.run("disk", "create", "clone", "--from", "db@base")
        write_blocks(uri, expected_label := "before-purge")
        detach_disk(pool, "db")
        time.sleep(1.5)
        pool.run("metadata", "backup", older_path)
        purge_and_erase_etcd(pool, newer_path)
        restore_backup(pool, older_path)
        if "db" not in [disk["name"] for disk in pool.get_json("disk", "list")]:
            raise SetupError("a server has stored the purge of db")

        if variant in ("rollback", "write"):
            write_blocks(pool.attach_disk("db"), expected_label := "after-restore")
            detach_disk(pool, "db")
        if variant != "unused":
            run_until_success(pool, "snapshot", "create", "db@later")
        snapshot_ids = {name: key for key, name in list_snapshots(pool).items()}
        if variant == "rollback":
            pool.run("snapshot", "rollback", "db@later")
            write_blocks(pool.attach_disk("db"), "after-rollback", OFFSETS[::2])
        time.sleep(2)  # The servers store a revocation within a second.
        if is_control:
            pool.run("metadata", "backup", newer_path)

        pool.control("kill", "manager-0")
        pool.erase_etcd()
        restore_backup(pool, newer_path)
        for orphan in pool.get_json("orphan", "list"):
            name = f"orphan-{orphan['id']}"
            run_until_success(pool, "orphan", "recover", orphan["id"], name, "--size", DISK_SIZE)
        time.sleep(3)
        disk_names = [disk["name"] for disk in pool.get_json("disk", "list")]
        if variant == "unused":
            return disk_names == ["clone"], f"expected db as a disk or an orphan, got {disk_names}"
        snapshot_id = snapshot_ids["db@later"]
        snapshots = list_snapshots(pool)
        labels = "no such snapshot"
        if name := snapshots.get(snapshot_id):
            attachment = pool.run("snapshot", "attach", name, "--host", "host-0")
            labels = count_labels(attachment.stdout.strip())
        if "db" in disk_names:
            print("db has", count_labels(pool.attach_disk("db")))
        expected = {expected_label: len(OFFSETS)}
        return labels != expected, (
            f"expected snapshot {snapshot_id} with {expected}, got {labels}; "
            f"disks {disk_names}, snapshots {snapshots}"
        )


run_script(main)
