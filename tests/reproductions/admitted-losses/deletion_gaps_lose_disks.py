#!/usr/bin/python3
"""Two ways in which a disk is lost for good within the day of retention (O25, S7).

By default, another tenant fills its thin disk until ENOSPC, and trims it 12 s later. The pool
purges the deleted disks meanwhile. With --repeat, a client repeats `disk delete --purge` after the
name has been reused.

--control leaves out the filling or the repetition.
"""

import sys
import time

import nbd

from local_pool import MIB, LocalPool, connect_nbd, create_block, run_script


def create_written_disk(pool, name):
    handle = connect_nbd(pool.create_attached_disk(name, "4M"))
    handle.pwrite(create_block(name), 0)
    handle.shutdown()
    pool.run("disk", "detach", name)


def repeat_deletion(pool, is_control):
    create_written_disk(pool, "db")
    pool.run("disk", "delete", "db", "--purge")
    create_written_disk(pool, "db")
    if not is_control:
        pool.run("disk", "delete", "db", "--purge", check=False)
    count = len(pool.get_json("disk", "list"))
    return count == 0, f"expected the new disk to remain, got {count} disks"


def fill_pool(pool, is_control):
    names = ["a", "b", "c"]
    for name in names:
        create_written_disk(pool, name)
        pool.run("disk", "delete", name)
    handle = connect_nbd(pool.create_attached_disk("tenant", "256M"))
    try:
        for index in range(16 if is_control else 256):
            handle.pwrite(b"x" * MIB, index * MIB)
    except nbd.Error as error:
        print(f"{error.errno} after {index} MiB")
    time.sleep(12)
    handle.trim(256 * MIB, 0)
    lost_count = sum(
        pool.run("disk", "recover", name, check=False).returncode != 0 for name in names
    )
    return (
        lost_count > 0,
        f"expected 3 recoverable disks with 4 KiB of data each, got {lost_count} purged",
    )


def main(is_control):
    with LocalPool() as pool:
        return (repeat_deletion if "--repeat" in sys.argv else fill_pool)(pool, is_control)


run_script(main)
