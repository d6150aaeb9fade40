#!/usr/bin/python3
"""A second restore truncates a disk whose size the first one took from its host (O27).

etcd is lost just after the resize of an attached disk, before any server has read it. The restore
recovers the size from the host, but its record does not count as resized, so no later revocation
gives the size to the servers. A client writes beyond the original size and the disk is detached.
Another restore of the same backup lists the original size.

--control lets the servers store the resize before etcd is lost.
"""

import os
import signal
import time

from catalog_steps import (
    back_up_metadata,
    detach_disk,
    restore_metadata,
    start_manager,
    write_blocks,
)
from local_pool import MIB, LocalPool, SetupError, run_script


def get_disk_size(pool):
    return pool.get_json("disk", "show", "db")["size_bytes"]


def main(is_control):
    with LocalPool("pool.group_count=48") as pool:
        uri = pool.create_attached_disk("db", "8M")
        write_blocks(uri, "head")
        back_up_metadata(pool)
        process_ids = pool.get_process_ids()
        # This pause only keeps the servers' polls out of the interval before etcd's end.
        for server in pool.servers:
            os.kill(process_ids[server], signal.SIGSTOP)
        try:
            pool.run("disk", "resize", "db", "--size=16M")
            if not is_control:
                os.kill(process_ids["etcd-0"], signal.SIGKILL)
        finally:
            for server in pool.servers:
                os.kill(process_ids[server], signal.SIGCONT)
        # The servers store a revocation within a second.
        time.sleep(2)
        restore_metadata(pool)
        start_manager(pool)
        if get_disk_size(pool) != 16 * MIB:
            raise SetupError("the first restore has not recovered size_bytes from the host")
        write_blocks(uri, "tail", [15 * MIB])
        detach_disk(pool, "db")
        time.sleep(2)
        restore_metadata(pool)
        start_manager(pool)
        size_bytes = get_disk_size(pool)
        return size_bytes != 16 * MIB, f"expected size_bytes {16 * MIB}, got {size_bytes}"


run_script(main)
