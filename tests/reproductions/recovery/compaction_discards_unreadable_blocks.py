#!/usr/bin/python3
"""Checks that blocks with a transient media error on both servers survive compaction (B1).

One block in 32 is unreadable while the others are overwritten for 40
s. --control has the same errors without overwrites.
"""

import random
import time

from media_error_device import MediaErrorDevice
from local_pool import (
    BLOCK_BYTES,
    MIB,
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    read_labels,
    run_script,
    start_write,
)


def main(is_control):
    with LocalPool(
        "pool.group_count=1", "pool.rebuild_reserve=false", servers=2, server_size="32M"
    ) as pool:
        pool.control("down")
        devices = [MediaErrorDevice(pool, server) for server in pool.servers]
        pool.control("up")
        handle = connect_nbd(pool.create_attached_disk("vm", "32M"))
        offsets = range(0, get_option("--data-mib", 19) * MIB, 32 * BLOCK_BYTES)
        for offset in offsets:
            handle.pwrite(create_block("cold") * 2 + create_block("hot") * 30, offset)
        time.sleep(2)
        for device in devices:
            device.set_unreadable_marker("<cold>")
        print("reads during the errors:", set(read_labels(handle, offsets, 30)))
        deadline, write_count = time.monotonic() + 40, 0
        time.sleep(40 if is_control else 0)
        while time.monotonic() < deadline:
            for _ in range(16):
                size = random.choice([512, 1536, 4096, 4608])
                start_write(
                    handle,
                    (create_block("hot") * 2)[:size],
                    random.choice(offsets) + 512 * random.randrange(16, 246),
                )
            write_count += 16
            poll_requests(handle, 10)
        for device in devices:
            device.set_unreadable_marker("none")
        time.sleep(8)
        print(
            write_count,
            "writes;",
            [
                (server["used_bytes"], server.get("capacity_bytes"))
                for server in pool.get_json("server", "list")
            ],
        )
        labels = read_labels(handle, offsets, 30)
        return (
            set(labels) != {"cold"},
            (
                f"expected {len(labels)} readable blocks after the errors ended, got"
                f" {labels.count('EIO')} EIO and {labels.count('timeout')} timeouts (health:"
                f" {pool.get_status()['health']})"
            ),
        )


run_script(main)
