#!/usr/bin/python3
"""Damage to an old commit header outlasts scrubs, and a restart then
stops the whole store (D6, D2).

One 4 KiB page is zeroed on A, and five scrub periods later the page
of an unrelated commit on B. The pool is then
restarted in order. --control zeroes a data page of the same commits instead.
"""

import time

from local_pool import (
    MIB,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    find_block,
    read_labels,
    reconnect_nbd,
    run_script,
)


def main(is_control):
    with LocalPool("pool.group_count=1", "pool.scrub_period_hours=0.0005") as pool:
        uri = pool.create_attached_disk("vm", "32M")
        handle = connect_nbd(uri)
        expected = [f"block-{index}" for index in range(20)]
        for index, label in enumerate(expected):
            handle.pwrite(create_block(label), index * MIB)
        time.sleep(2)
        for server, label in zip(
            pool.find_holders(create_block("block-0")), ("block-3", "block-12")
        ):
            path = pool.get_device_path(server)
            offset = find_block(path, create_block(label))
            image = path.read_bytes()
            if image[offset - 4096 : offset - 4088] != image[24:32]:
                raise SetupError(f"no commit header precedes offset {offset}")
            with open(path, "r+b") as device:
                device.seek(offset if is_control else offset - 4096)
                device.write(bytes(4096))
            time.sleep(10)
        print("health before the restart:", pool.get_status()["health"])
        nodes = pool.get_process_ids()
        pool.control("down")
        pool.control("start", *nodes, check=False)
        labels = read_labels(reconnect_nbd(uri), range(0, 20 * MIB, MIB), 25)
        return (
            labels != expected,
            (
                f"expected 20 readable blocks, got {sum(map(str.__eq__, labels, expected))};"
                f" {labels.count('timeout')} timeouts"
            ),
        )


run_script(main)
