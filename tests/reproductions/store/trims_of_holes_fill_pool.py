#!/usr/bin/python3
"""S1, S3, O25: after a power loss with one server missing, a trim of an empty disk fills the pool.

The pool is at about 65% of its data limit. All servers crash, and one stays down. A client then
discards an empty disk of 3 TiB, as mkfs does. Each 8 MiB leaves a tombstone. Without merging,
new data gets ENOSPC, also after the server's return, and a deleted disk is purged.

--control kills only the server that stays down.
--scattered trims only the first half of each 384 MiB, so that no tombstones are adjacent.
"""

import sys
import time

import nbd

from local_pool import connect_nbd, run_script
from store_pool import MIB, LocalPool, write_chunks

GIB = 1 << 30
WRITE_COUNT = 16


def get_used_mib(pool):
    time.sleep(2)
    return pool.get_json("status")["used_bytes"] // MIB


def main(is_control):
    with LocalPool(servers=4, server_size="64M", settings=["pool.group_count=48"]) as pool:
        handle = connect_nbd(pool.create_attached_disk("deleted", "8M"))
        write_chunks(handle, 0, 8)
        handle.shutdown()
        pool.run("disk", "detach", "deleted", "--force")
        pool.run("disk", "delete", "deleted")
        handle = connect_nbd(pool.create_attached_disk("live", "1G"))
        write_chunks(handle, 0, 30)
        if not is_control:
            pool.control("kill", *(f"server-{index}" for index in range(4)))
            pool.control("start", "server-0", "server-1", "server-2")
        pool.control("kill", "server-3")
        time.sleep(8)
        pool.wait_for_rebuild(3)

        empty_handle = connect_nbd(pool.create_attached_disk("empty", "3T"))
        used_mib, start = get_used_mib(pool), time.monotonic()
        length, stride = (192 * MIB, 384 * MIB) if "--scattered" in sys.argv else (GIB, GIB)
        for offset in range(0, empty_handle.get_size(), stride):
            empty_handle.trim(length, offset)
        duration = time.monotonic() - start
        print(f"the trim took {duration:.0f} s; used MiB: {used_mib}, then {get_used_mib(pool)}")
        pool.control("start", "server-3")
        time.sleep(50)
        error_count = 0
        for index in range(WRITE_COUNT):
            try:
                handle.pwrite(b"a" * 4096, 100 * MIB + (index << 16))
            except nbd.Error as error:
                error_count += error.errno == "ENOSPC"
        is_purged = not pool.get_json("disk", "list-deleted")
        print(pool.run("status").stdout, pool.run("event", "list", "--disk", "deleted").stdout)
        return error_count > 0 or is_purged, (
            f"expected no ENOSPC and a recoverable disk, got {error_count} of {WRITE_COUNT} writes"
            f" refused and a {'purged' if is_purged else 'recoverable'} disk"
        )


run_script(main)
