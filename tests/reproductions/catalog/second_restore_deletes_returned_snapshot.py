#!/usr/bin/python3
"""A backup with a purge that an earlier restore has undone deletes the returned snapshots (N7).

db has two snapshots and a clone of the first, and is purged while no server can store the purge.
The restore of an older backup returns db with both snapshots. The backup with the purge is then
restored. docs/operations.md says that it repeats only the purges that a server has stored.

--control takes a new backup before the second restore.
"""

import os
import signal
import time

from catalog_steps import DISK_SIZE, detach_disk, start_manager, write_blocks
from local_pool import LocalPool, SetupError, run_script


def list_snapshot_ids(pool):
    return sorted(snapshot["id"] for snapshot in pool.get_json("snapshot", "list"))


def erase_metadata(pool):
    pool.control("kill", "manager-0")
    pool.erase_etcd()


def main(is_control):
    with LocalPool(server_iops=0) as pool:
        older_path, newer_path = pool.root / "older.json", pool.root / "newer.json"
        uri = pool.create_attached_disk("db", DISK_SIZE)
        for label in "first", "second":
            write_blocks(uri, label)
            pool.run("snapshot", "create", f"db@{label}")
        pool.run("disk", "create", "clone", "--from", "db@first")
        write_blocks(uri, "third")
        detach_disk(pool, "db")
        time.sleep(1.5)
        pool.run("metadata", "backup", older_path)

        process_ids = pool.get_process_ids()
        for server in pool.servers:
            os.kill(process_ids[server], signal.SIGSTOP)
        try:
            pool.run("disk", "delete", "db", "--purge")
            pool.run("metadata", "backup", newer_path)
            erase_metadata(pool)
        finally:
            for server in pool.servers:
                os.kill(process_ids[server], signal.SIGCONT)
        pool.run("metadata", "restore", older_path)
        start_manager(pool)
        if len(expected_ids := list_snapshot_ids(pool)) != 2:
            raise SetupError("a server has stored the purge of db")

        if is_control:
            pool.run("metadata", "backup", newer_path)
        erase_metadata(pool)
        pool.run("metadata", "restore", newer_path)
        start_manager(pool)
        snapshot_ids = list_snapshot_ids(pool)
        disk_names = [disk["name"] for disk in pool.get_json("disk", "list")]
        return snapshot_ids != expected_ids, (
            f"expected the snapshots {expected_ids}, got {snapshot_ids}; disks {disk_names}"
        )


run_script(main)
