#!/usr/bin/python3
"""A power loss during a merge tears an overwrite on both servers, and
the acknowledged version is lost (B1, D1).

Block X holds "old" on A and B. B crashes, and "acknowledged" goes to
A and the substitute C. A crashes, B returns,
and B and C merge. A power loss tears a further, unacknowledged write
of X on B and C. All nodes start again.

--control has the same power loss without a write in flight.
--late-partner starts A 25 s after the others.
--unwritten omits "old". --before-crash is a second control: B has the acknowledged version.
--wipe-partner gives A a blank device.
"""

import sys
import time

from media_error_device import MediaErrorDevice
from local_pool import (
    BLOCK_BYTES,
    MIB,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    poll_requests,
    read_label,
    reconnect_nbd,
    run_script,
    start_write,
)

OFFSET = 40 * MIB


def main(is_control):
    with LocalPool("pool.group_count=1") as pool:
        pool.control("down")
        for server in pool.servers:
            MediaErrorDevice(pool, server)
        pool.control("up")
        uri = pool.create_attached_disk("vm", "64M")
        handle = connect_nbd(uri)
        for offset in range(0, OFFSET, MIB):
            handle.pwrite(create_block("filler") * (MIB // BLOCK_BYTES), offset)
        handle.pwrite(create_block("old"), OFFSET + (MIB if "--unwritten" in sys.argv else 0))
        if "--before-crash" in sys.argv:
            handle.pwrite(create_block("acknowledged"), OFFSET)
        pool.wait_until_ready()
        server_a, server_b = pool.find_holders(create_block("old"))
        pool.control("slow", *pool.servers, "--speed", 0.03)
        pool.control("kill", server_b)
        for offset in range(0, 6 * MIB, MIB):
            handle.pwrite(create_block("missed") * (MIB // BLOCK_BYTES), offset)
        if "--before-crash" not in sys.argv:
            handle.pwrite(create_block("acknowledged"), OFFSET)
        time.sleep(1.5)
        if pool.get_status()["degraded_groups"] == 0:
            raise SetupError("the rebuild ended before the second crash")
        pool.control("kill", server_a)
        pool.control("start", server_b)
        process_ids = pool.get_process_ids()
        if (label := read_label(handle, OFFSET, 40)) != "acknowledged":
            raise SetupError(f"the read during the merge returned '{label}'")
        if not is_control:
            start_write(handle, create_block("torn"), OFFSET)
            poll_requests(handle, 0.7)
            if not handle.aio_in_flight():
                raise SetupError("the torn write has completed")
        pool.simulate_power_loss(process_ids)
        time.sleep(2)
        print(
            "A, B:", server_a, server_b, "torn on:", pool.find_holders(create_block("torn")[:512])
        )
        if "--wipe-partner" in sys.argv:
            with open(pool.root / f"{server_a}.image", "r+b") as image:
                image.write(bytes(MIB))
        if "--late-partner" in sys.argv:
            pool.control("start", *process_ids)
            print("read without A:", read_label(reconnect_nbd(uri), OFFSET, 25))
            pool.control("start", server_a)
        else:
            pool.control("start", server_a, *process_ids)
        pool.control("slow", *pool.servers, "--speed", 1)
        pool.wait_until_ready(60)
        handle = reconnect_nbd(uri)
        labels = {read_label(handle, OFFSET, 5) for _ in range(4)}
        for server in pool.servers:
            print(
                *(
                    f"{server}: {line}\n"
                    for line in pool.read_log(server).splitlines()
                    if "lost write" in line
                ),
                end="",
            )
        return (
            labels != {"acknowledged"},
            f"expected 'acknowledged', got {labels} (health: {pool.get_status()['health']})",
        )


run_script(main)
