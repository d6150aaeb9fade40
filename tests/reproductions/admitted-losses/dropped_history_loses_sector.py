#!/usr/bin/python3
"""A nearly empty store drops its retained versions, and one damaged copy then costs a sector (D3).

Server B crashes while etcd is paused, so one write reaches only A and holds back the disk's
watermark. The client keeps overwriting one stripe on A and C. A retains each of those acknowledged
versions until it has no room, and drops the disk's history. A and the host crash. B returns with
one flipped bit, and then A returns.

--control omits the overwrites, so that A's retained version repairs the sector.
"""

import time

from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    find_block,
    flip_bit,
    poll_requests,
    read_label,
    reconnect_nbd,
    run_script,
    start_write,
)

OVERWRITE_COUNT = 1200


def overwrite_stripe(handle, offset):
    """Returns the number of completed writes. A write that waits for 5 s ends the loop."""
    for count in range(OVERWRITE_COUNT):
        cookie = start_write(handle, b"x" * STRIPE_BYTES, offset)
        deadline = time.monotonic() + 5
        while not handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return count
            handle.poll(100)
    return OVERWRITE_COUNT


def main(is_control):
    with LocalPool(server_size="64M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        for index in range(8):
            handle.pwrite(create_block(f"old-{index}"), index * STRIPE_BYTES)
        time.sleep(2)
        holders = [pool.find_holders(create_block(f"old-{index}")) for index in range(8)]
        server_a, server_b = holders[0]
        hot_stripe = next(index for index in range(8) if server_b not in holders[index])

        pool.control("pause", "etcd-0")
        pool.control("kill", server_b)
        start_write(handle, create_block("unacknowledged"), 0)
        poll_requests(handle, 0.5)
        if pool.find_holders(create_block("unacknowledged")) != [server_a]:
            raise SetupError(f"the write did not reach {server_a} alone")
        if not is_control:
            print("overwrites of one stripe:", overwrite_stripe(handle, hot_stripe * STRIPE_BYTES))
        time.sleep(0.5)
        pool.control("kill", "host-0", server_a)
        print("history dropped:", "no room for the versions" in pool.read_log(server_a))
        device = pool.get_device_path(server_b)
        flip_bit(device, find_block(device, create_block("old-0")) + 100)

        pool.control("resume", "etcd-0")
        pool.control("start", server_b, "host-0")
        time.sleep(8)
        pool.wait_for_rebuild(servers_up=2)
        handle = reconnect_nbd(uri)
        print(f"read without {server_a}:", read_label(handle, timeout=4))
        pool.control("start", server_a)
        pool.wait_until_ready()
        time.sleep(8)
        label = read_label(handle)
        return (
            label not in ("old-0", "unacknowledged"),
            (
                "expected the acknowledged or the later contents with all servers up, got"
                f" '{label}' (health: {pool.get_status()['health']})"
            ),
        )


run_script(main)
