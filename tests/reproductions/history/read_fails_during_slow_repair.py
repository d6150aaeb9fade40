#!/usr/bin/python3
"""Reads fail with EIO although every sector has an intact copy on a running server.

Two servers have damage in different blocks of the same 64 KiB ranges. Each refuses the whole read
until it has repaired its blocks from the other. The host gives up after 20 refusals, about 1.5 s,
although the repairs make progress. The same reads succeed afterwards. --control damages only one of
the two servers.
"""
import collections
import time

import nbd
import numpy

from reproduction import connect_nbd, run_reproduction, wait_for_reply
from transports import STAMP_MAGIC, encode_write

DISK_BYTES, READ_BYTES = 16 << 20, 1 << 20


def read_disk(handle):
    """Sends 16 reads of 1 MiB at once, and counts their results."""
    buffers = {offset: nbd.Buffer(READ_BYTES) for offset in range(0, DISK_BYTES, READ_BYTES)}
    cookies = {offset: handle.aio_pread(buffer, offset) for offset, buffer in buffers.items()}
    results = collections.Counter()
    for offset, cookie in cookies.items():
        result = wait_for_reply(handle, cookie, 15)
        is_wrong = result == "ok" and buffers[offset].to_bytearray() != encode_write(
            1, 1, offset // 512, READ_BYTES // 512
        )
        results["wrong data" if is_wrong else result] += 1
    return dict(results)


def reproduce(pool, options):
    pool.control_nodes(
        "up",
        "--servers",
        2,
        "--hosts",
        1,
        "--managers",
        1,
        "--etcd",
        1,
        "--server-size",
        "512M",
        "--write-latency-us",
        2000,
        check=True,
    )
    pool.run_command("disk", "create", "vm", "--size", DISK_BYTES, check=True)
    handle = connect_nbd(
        pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout.strip()
    )
    block_sectors = int(options.block) // 512
    for sector in range(0, DISK_BYTES // 512, block_sectors):
        handle.aio_pwrite(
            encode_write(1, 1, sector, block_sectors), sector * 512, completion=lambda error: 1
        )
        while handle.aio_in_flight() > 32:
            handle.poll(-1)
    while handle.aio_in_flight():
        handle.poll(-1)
    time.sleep(2)
    for index in range(
        1 if options.control else 2
    ):  # server-0 loses the even blocks, and server-1 the odd ones.
        words = numpy.memmap(pool.get_device_path(f"server-{index}"), numpy.uint64, "r+").reshape(
            -1, 64
        )
        rows = (words[:, 0] == numpy.uint64(STAMP_MAGIC)).nonzero()[0]
        words[rows[words[rows, 2].astype(numpy.int64) // block_sectors % 2 == index], 40] = 1
    first_results = read_disk(handle)
    time.sleep(10)
    return (
        set(first_results) != {"ok"},
        f"expected 16 successful reads, got {first_results}, and 10 s later {read_disk(handle)}",
    )


run_reproduction(__doc__, reproduce, block=["512", "4096"])
