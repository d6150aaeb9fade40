#!/usr/bin/python3
"""Write-zeroes with NO_HOLE frees allocated sectors, and a later write to them fails with ENOSPC
(B3).

A disk is completely written, and its client zeroes it with NBD_CMD_FLAG_NO_HOLE. Another disk fills
the pool.

--control writes the zeros as data. With --reserve-space, the disk has reserved space.
"""

import sys
import time

import nbd

from local_pool import MIB, STRIPE_BYTES, LocalPool, connect_nbd, run_script
from request_probe import fill_pool, run_requests, write_range


def main(is_control):
    with LocalPool("pool.group_count=48", server_size="64M") as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "4M"))
        if "--reserve-space" in sys.argv:
            pool.run("disk", "reserve-space", "vm")
        write_range(handle, 4 * MIB)
        if is_control:
            write_range(handle, 4 * MIB, b"\0")
        else:
            handle.zero(4 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        time.sleep(2)
        _, filler, byte_count = fill_pool(pool, "filler")
        for offset in range(byte_count, byte_count + 8 * MIB, MIB):
            run_requests(filler, "write", range(offset, offset + MIB, STRIPE_BYTES), STRIPE_BYTES)
            time.sleep(0.3)
        results = run_requests(handle, "write", range(0, 4 * MIB, STRIPE_BYTES))
        return (
            set(results) != {"ok"},
            f"expected 64 successful writes to the zeroed range, got {results}",
        )


run_script(main)
