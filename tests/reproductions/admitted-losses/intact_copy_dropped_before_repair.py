#!/usr/bin/python3
"""A server drops the only intact copy while the members are still repairing from it (B1, D2).

Server B is down, and the operator drains it. The rebuild finds 64 MiB corrupt on A, and copies lost
markers. The operator starts B again, which has the intact copy. 30 s later B drops that copy,
whatever is left to repair. The devices run at 200 units/s during the repair, which stands for more
damage on faster devices.

--control omits the drain, so that B stays a home server. --speed 1 lets the repair end within the
30 s.
"""

import re
import time

from local_pool import (
    BLOCK_BYTES,
    MIB,
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    read_labels,
    run_script,
)

DATA_BYTES = 64 * MIB


def main(is_control):
    with LocalPool("pool.group_count=1", server_size="256M") as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", DATA_BYTES))
        block = create_block("data")
        for offset in range(0, DATA_BYTES, MIB):
            handle.pwrite(block * (MIB // BLOCK_BYTES), offset)
        time.sleep(2)
        server_a, server_b = pool.find_holders(block)
        with open(pool.get_device_path(server_a), "r+b") as device:
            for match in re.finditer(re.escape(block), device.read()):
                device.seek(match.start() + 100)
                device.write(b"X")
        pool.control("kill", server_b)
        pool.wait_for_rebuild(servers_up=2)
        if not is_control:
            pool.run("server", "drain", server_b)
        pool.control("slow", *pool.servers, "--speed", get_option("--speed", 0.02))
        pool.control("start", server_b)
        for step in range(1, 6):
            time.sleep(10)
            used = {
                server["name"]: server["used_bytes"] // MIB
                for server in pool.get_json("server", "list")
            }
            print(f"{10 * step} s after the start of {server_b}, used MiB: {used}")
        pool.control("slow", *pool.servers, "--speed", 1)
        time.sleep(15)
        offsets = range(0, DATA_BYTES, 4 * STRIPE_BYTES)
        labels = read_labels(handle, offsets, 60)
        return (
            set(labels) != {"data"},
            (
                f"expected {len(labels)} readable sample blocks, got {labels.count('EIO')} EIO and "
                f"{labels.count('timeout')} timeouts (health: {pool.get_status()['health']})"
            ),
        )


run_script(main)
