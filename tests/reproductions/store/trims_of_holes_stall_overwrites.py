#!/usr/bin/python3
"""S3, B3: small trims of one disk's holes exceed the stores' capacity, and stall another disk.

All servers crash, and one stays down. A client trims every second 4 KiB of an empty disk. The
overwrites of another disk then wait, also after the return of the server.

--control kills only the server that stays down.
"""

import time

from local_pool import BLOCK_BYTES, connect_nbd, poll_requests, run_script, start_write
from store_pool import MIB, LocalPool, write_chunks

TRIM_COUNT = 600_000
TRIM_TIMEOUT = 150
STALL_SECONDS = 40


def trim_alternate_blocks(handle):
    deadline = time.monotonic() + TRIM_TIMEOUT
    for index in range(TRIM_COUNT):
        while handle.aio_in_flight() >= 32:
            if time.monotonic() > deadline:
                return
            handle.poll(100)
        handle.aio_trim(BLOCK_BYTES, 2 * index * BLOCK_BYTES, lambda error: 1)


def main(is_control):
    with LocalPool(servers=4, server_size="64M", settings=["pool.group_count=48"]) as pool:
        handle = connect_nbd(pool.create_attached_disk("live", "1G"))
        write_chunks(handle, 0, 40)
        if not is_control:
            pool.control("kill", *pool.servers)
            pool.control("start", *pool.servers[:3])
        pool.control("kill", "server-3")
        time.sleep(8)
        pool.wait_for_rebuild(3)
        trim_alternate_blocks(connect_nbd(pool.create_attached_disk("empty", "8G")))
        print(pool.run("server", "list").stdout)
        pool.control("start", "server-3")
        start_write(handle, b"b" * 3 * MIB, 0)
        poll_requests(handle, STALL_SECONDS)
        print(pool.run("server", "list").stdout, pool.run("status").stdout)
        return handle.aio_in_flight() > 0, (
            f"expected no stall, got {handle.aio_in_flight()} overwrites without a reply after"
            f" {STALL_SECONDS} s"
        )


run_script(main)
