#!/usr/bin/python3
"""Overwrites that wait for space block their disk's reads and trims of other sectors (B3, S3).

A full pool of four servers loses two in turn, so that overwrites wait for the substitutes. The
client queues 2 MiB of them, and then reads and trims the start of the disk.

--control queues only one.
"""

import time

from local_pool import MIB, STRIPE_BYTES, LocalPool, SetupError, run_script
from request_probe import STALL_BOUND_SECONDS, fill_pool, overwrite_range, run_request, run_requests


def main(is_control):
    with LocalPool("pool.group_count=96", servers=4, server_size="64M") as pool:
        _, handle, byte_count = fill_pool(pool)
        pool.control("kill", "server-0")
        time.sleep(3)
        pool.wait_for_rebuild(servers_up=3)
        pool.control("kill", "server-1")
        time.sleep(5)
        offset, _ = overwrite_range(handle, byte_count)
        if offset is None or not 4 * MIB <= offset <= byte_count - 2 * MIB:
            raise SetupError(f"the first overwrite that waits is at byte {offset} of {byte_count}")
        if not is_control:
            offsets = range(offset + STRIPE_BYTES, offset + 2 * MIB, STRIPE_BYTES)
            print("overwrites:", run_requests(handle, "write", offsets, STRIPE_BYTES, timeout=5))
        results = [
            run_request(handle, kind, 0, length, STALL_BOUND_SECONDS)
            for kind, length in (("read", 4096), ("read", MIB), ("trim", 4 * MIB))
        ]
        return set(results) != {"ok"}, f"expected two reads and a trim to complete, got {results}"


run_script(main)
