#!/usr/bin/python3
"""Measures the longest read after device damage and a restart (B3, D2).

Bits flip in --percent (5) of the data blocks of server-0 while it is down. --variant pool (the
default) crashes all nodes under a write load, and --variant server only that one. The disk is then
read at depth 16.
--variant partner also restarts server-1 five times, each after `flowdisk wait`, so that its rejoin
delay grows.

--control flips no bit.
"""

import random
import re
import time

import nbd

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    reconnect_nbd,
    run_script,
    start_write,
    wait_until,
)
from request_probe import STALL_BOUND_SECONDS, describe_status

BLOCK_COUNT = 16384


def main(is_control):
    with LocalPool(server_size="256M") as pool:
        uri = pool.create_attached_disk("vm", "64M")
        handle = connect_nbd(uri)
        for first in range(0, BLOCK_COUNT, 256):
            handle.pwrite(
                b"".join(create_block(f"block {first + index}") for index in range(256)),
                first * BLOCK_BYTES,
            )
        time.sleep(2)
        process_ids = pool.get_process_ids()
        if (variant := get_option("--variant", "pool")) != "pool":
            process_ids = {"server-0": process_ids["server-0"]}
        for index in random.sample(range(BLOCK_COUNT), 512):
            start_write(handle, create_block(f"block {index}"), index * BLOCK_BYTES)
        poll_requests(handle, 0.02)
        pool.crash_nodes(process_ids)
        path = pool.get_device_path("server-0")
        image = bytearray(path.read_bytes())
        offsets = [
            offset
            for offset in range(0, len(image), BLOCK_BYTES)
            if re.match(rb"<block \d+>", image[offset : offset + 32])
        ]
        damaged = (
            []
            if is_control
            else random.sample(offsets, len(offsets) * get_option("--percent", 5) // 100)
        )
        with open(path, "r+b") as device:
            for offset in damaged:
                device.seek(offset + 100)
                device.write(bytes([image[offset + 100] ^ 1]))
        pool.control("start", *process_ids)
        handle = reconnect_nbd(uri)
        for _ in range(5 if variant == "partner" else 0):
            time.sleep(2)
            wait_until(lambda: pool.get_status()["servers_up"] == 3, "all servers are up")
            pool.wait_until_ready()
            pool.control("kill", "server-1")
            pool.control("start", "server-1")
        longest_wait = failure_count = 0
        order = random.sample(range(BLOCK_COUNT), BLOCK_COUNT)
        deadline = time.monotonic() + 40
        while order and time.monotonic() < deadline:
            start_time = time.monotonic()
            requests = [
                (
                    index := order.pop(),
                    buffer := nbd.Buffer(BLOCK_BYTES),
                    handle.aio_pread(buffer, index * BLOCK_BYTES),
                )
                for _ in range(16)
            ]
            poll_requests(handle, 70)
            longest_wait = max(longest_wait, time.monotonic() - start_time)
            for index, buffer, cookie in requests:
                try:
                    failure_count += not handle.aio_command_completed(
                        cookie
                    ) or buffer.to_bytearray() != create_block(f"block {index}")
                except nbd.Error:
                    failure_count += 1
            time.sleep(0.01)
        print(describe_status(pool))
        return (
            longest_wait > STALL_BOUND_SECONDS or failure_count > 0,
            (
                f"expected right reads within 10 s, got {longest_wait:.1f} s and"
                f" {failure_count} failures in {BLOCK_COUNT - len(order)} reads with"
                f" {len(damaged)} damaged blocks"
            ),
        )


run_script(main)
