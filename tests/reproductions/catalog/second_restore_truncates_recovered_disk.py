#!/usr/bin/python3
"""A restore truncates a disk that `orphan recover` has enlarged (O29, N7).

The operator first restores a backup that lacks the disk, and recovers the orphan with a larger size
than its original one. A client writes beyond the original size. A later restore takes the next
backup, which has the disk. The servers never got the larger size, so the disk shrinks.

--control recovers the orphan with its original size, and enlarges it with `disk resize`.
"""

import time

from catalog_steps import (
    back_up_metadata,
    detach_disk,
    restore_metadata,
    start_manager,
    write_blocks,
)
from local_pool import MIB, LocalPool, run_script


def restore_backup(pool, contents):
    # The servers store a revocation within a second.
    time.sleep(2)
    (pool.root / "metadata.json").write_bytes(contents)
    restore_metadata(pool)
    start_manager(pool)


def take_backup(pool):
    back_up_metadata(pool)
    return (pool.root / "metadata.json").read_bytes()


def main(is_control):
    with LocalPool("pool.group_count=48") as pool:
        older_backup = take_backup(pool)
        write_blocks(pool.create_attached_disk("db", "8M"), "head")
        detach_disk(pool, "db")
        disk_id = pool.get_json("disk", "show", "db")["id"]
        newer_backup = take_backup(pool)
        restore_backup(pool, older_backup)
        pool.run("orphan", "recover", disk_id, "db", "--size", "8M" if is_control else "16M")
        if is_control:
            pool.run("disk", "resize", "db", "--size=16M")
        write_blocks(pool.attach_disk("db"), "tail", [15 * MIB])
        detach_disk(pool, "db")
        restore_backup(pool, newer_backup)
        size_bytes = pool.get_json("disk", "show", "db")["size_bytes"]
        return size_bytes != 16 * MIB, f"expected size_bytes {16 * MIB}, got {size_bytes}"


run_script(main)
