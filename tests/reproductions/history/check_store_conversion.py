#!/usr/bin/python3
"""Kills the servers of a fragmented pool of 0.2.1 while they convert their stores (U3, U10).

The release writes scattered sectors. After the upgrade and its finalization a client overwrites and
trims sectors, while all servers are killed until every store has format 2. The disk is then
compared with a model, without each server in turn.
Options: --seed N; --full fills the pool first; --control kills no server during the conversion.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from local_pool import MIB, LocalPool, connect_nbd, get_option, run_script, start_write, wait_until

DISK_BYTES, SECTOR_BYTES, QUEUE_DEPTH, STORE_FORMAT_OFFSET = 32 * MIB, 512, 64, 12
MAX_CRASH_COUNT = 40


def list_store_formats(pool: LocalPool) -> list[int]:
    formats = []
    for server in pool.servers:
        with pool.get_device_path(server).open("rb") as device:
            formats.append(os.pread(device.fileno(), 1, STORE_FORMAT_OFFSET)[0])
    return formats


def write_sectors(
    handle: nbd.NBD, contents: bytearray, offsets: list[int], rng: random.Random
) -> None:
    for start in range(0, len(offsets), QUEUE_DEPTH):
        cookies = []
        for offset in offsets[start : start + QUEUE_DEPTH]:
            contents[offset : offset + SECTOR_BYTES] = data = rng.randbytes(SECTOR_BYTES)
            cookies.append(start_write(handle, data, offset))
        for cookie in cookies:
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)


def fill_pool(pool: LocalPool) -> None:
    handle = connect_nbd(pool.create_attached_disk("filler", "1G"))
    try:
        for offset in range(0, 1024 * MIB, MIB):
            handle.pwrite(bytes([1]) * MIB, offset)
    except nbd.Error as error:
        if error.errno != "ENOSPC":
            raise


def count_joins(pool: LocalPool) -> int:
    return sum(pool.read_log(server).count("this server is up") for server in pool.servers)


def finalize_upgrade(pool: LocalPool, rng: random.Random, is_control: bool) -> int:
    """Returns the number of crashes at which a store had format 1. A conversion starts when its
    server joins, and each crash may follow that later than the previous one."""
    process_ids = pool.get_process_ids()
    pool.run("upgrade", "finalize")
    for crash_count in range(0 if is_control else MAX_CRASH_COUNT):
        time.sleep(rng.uniform(0, 0.01 * crash_count))
        pool.crash_nodes({server: process_ids[server] for server in pool.servers})
        formats, join_count = list_store_formats(pool), count_joins(pool)
        print(f"crash {crash_count}: store formats {formats}", flush=True)
        pool.control("start", *pool.servers)
        if 1 not in formats:
            return crash_count
        process_ids, deadline = pool.get_process_ids(), time.monotonic() + 140
        while count_joins(pool) == join_count and time.monotonic() < deadline:
            time.sleep(0.002)
    return 0 if is_control else MAX_CRASH_COUNT


def count_wrong_sectors(uri: str, expected: bytes) -> int:
    actual = connect_nbd(uri).pread(DISK_BYTES, 0)
    return sum(
        actual[offset : offset + SECTOR_BYTES] != expected[offset : offset + SECTOR_BYTES]
        for offset in range(0, DISK_BYTES, SECTOR_BYTES)
    )


def main(is_control: bool) -> tuple[bool, str]:
    rng, is_full = random.Random(get_option("--seed", 1)), "--full" in sys.argv
    release = os.environ["FLOWDISK_RELEASED_PROGRAM"]
    with LocalPool("pool.group_count=12", program=release, server_iops=0, servers=4) as pool:
        uri, contents = pool.create_attached_disk("vm", DISK_BYTES), bytearray(DISK_BYTES)
        offsets = rng.sample(range(0, DISK_BYTES, SECTOR_BYTES), 50_000)
        write_sectors(connect_nbd(uri), contents, offsets, rng)
        if is_full:
            fill_pool(pool)
        nodes = pool.get_process_ids()
        pool.control("down")
        pool.program = "flowdisk"
        pool.control("start", *nodes)
        pool.wait_until_ready()
        handle = connect_nbd(uri)
        if is_full:  # The finalization is refused above the rebuild reserve.
            connect_nbd(pool.attach_disk("filler")).trim(4 * MIB, 0)
            time.sleep(3)
        with ThreadPoolExecutor() as executor:
            upgrade = executor.submit(
                finalize_upgrade, pool, random.Random(rng.random()), is_control
            )
            while not upgrade.done():
                write_sectors(handle, contents, rng.sample(offsets, QUEUE_DEPTH), rng)
                offset = offsets.pop()
                handle.trim(SECTOR_BYTES, offset)
                contents[offset : offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
        crash_count = upgrade.result()
        wait_until(lambda: 1 not in list_store_formats(pool), "every store has format 2")
        wrong_counts = []
        for server in pool.servers:
            pool.wait_until_ready(timeout=140)
            pool.control("stop", "--planned", server)
            wrong_counts.append(count_wrong_sectors(uri, contents))
            pool.control("start", server)
        summary = f"expected no wrong sector after {crash_count} crashes, got {wrong_counts}"
        return any(wrong_counts), summary


run_script(main)
