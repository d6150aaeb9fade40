#!/usr/bin/python3
"""D19, D4: the manager discards a late replay log after the next owner has released the disk.

1. A client overwrites 24 blocks, and all writes are acknowledged. The operator detaches the disk.
2. server-0 and the manager crash at that time, and the agent of host-0 is stopped.
3. The manager restarts. host-1 attaches the disk, reads the new data, and detaches it.
4. The agent of host-0 starts with its log, while groups are still degraded.
5. server-1 crashes, and server-0 starts from an image that lacks only the writes of step 1.

No host loses power, and both answer their detachments. Each read must then return the new data, or
wait for server-1. --control leaves the attachment of step 3 out. --stay-attached leaves only its
detachment out. --program selects another program than `flowdisk`.
"""

import collections
import os
import shutil
import signal
import sys
import time

from local_pool import (
    MIB,
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    read_labels,
    reconnect_nbd,
    run_script,
    start_write,
    wait_until,
)

DISK_MIB = 96
# A step of 19 stripes reaches every pair of the three servers, and groups of every rebuild order.
OFFSETS = [index * 19 * STRIPE_BYTES for index in range(24)]
MAX_ATTEMPT_COUNT = 4
# From the first crash on, so that the rebuild lasts longer than the steps, as with much data.
DEVICE_SPEED = 0.005


def count_labels(uri):
    return dict(collections.Counter(read_labels(reconnect_nbd(uri), OFFSETS, 4)))


def crash_after_writes(pool, image_path):
    """Steps 1 and 2."""
    handle = connect_nbd(pool.create_attached_disk("disk", f"{DISK_MIB}M"))
    for index in range(DISK_MIB):
        handle.pwrite(b"\xa5" * MIB, index * MIB)
    for offset in OFFSETS:
        handle.pwrite(create_block("old"), offset)
    time.sleep(5)
    process_ids = pool.get_process_ids()
    pool.control("pause", "server-0")
    shutil.copyfile(pool.get_device_path("server-0"), image_path)
    pool.control("resume", "server-0")
    time.sleep(0.05)
    cookies = [start_write(handle, create_block("new"), offset) for offset in OFFSETS]
    poll_requests(handle, 10)
    os.kill(process_ids["server-0"], signal.SIGSTOP)
    if not all(handle.aio_command_completed(cookie) for cookie in cookies):
        raise SetupError("the writes have not completed within 10 s")
    handle.shutdown()
    pool.run("disk", "detach", "disk")
    os.kill(process_ids["manager-0"], signal.SIGSTOP)
    pool.control("slow", "server-1", "server-2", "--speed", DEVICE_SPEED)
    pool.control("kill", "server-0", "manager-0")
    pool.control("stop", "host-0")


def run_attempt(is_control):
    """Returns the labels of each read, or None if a heartbeat or a position record has fallen
    between the writes and the crash, and so reveals the old image."""
    program = get_option("--program", "flowdisk")
    with LocalPool(program=program, hosts=2, server_iops=20000, server_size="256M") as pool:
        image_path = pool.root / "image"
        crash_after_writes(pool, image_path)
        pool.control("start", "manager-0")
        wait_until(lambda: pool.run("status", check=False).stdout, "a manager leads")
        time.sleep(2)
        counts = {}
        if not is_control:
            counts["first attachment"] = count_labels(pool.attach_disk("disk", "host-1"))
            if "--stay-attached" not in sys.argv:
                pool.run("disk", "detach", "disk")
        pool.control("start", "host-0")
        time.sleep(3)
        print(f"{pool.get_status()['degraded_groups']} groups are degraded at the second crash")
        pool.control("kill", "server-1")
        shutil.copyfile(image_path, pool.get_device_path("server-0"))
        pool.control("slow", "server-1", "server-2", "--speed", 1)
        pool.control("start", "server-0")
        time.sleep(8)
        if pool.get_status()["unavailable_groups"] > 0:
            print("the pool has recognized the old image")
            return None
        uri = pool.attach_disk("disk", "host-1")
        counts["without server-1"] = count_labels(uri)
        pool.control("start", "server-1")
        pool.wait_until_ready()
        return counts | {"with server-1": count_labels(uri)}


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (counts := run_attempt(is_control)) is not None:
            return any(count.keys() - {"new", "timeout"} for count in counts.values()), (
                f"expected only new data or waiting reads, got {counts}"
            )
    raise SetupError(f"the pool has recognized the old image in {MAX_ATTEMPT_COUNT} attempts")


run_script(main)
