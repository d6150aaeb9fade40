#!/usr/bin/python3
"""D4, U1: upgraded servers skip the replay on which a host of 0.3.0 depends after a snapshot.

The agent runs FLOWDISK_278259CF, which is release 0.3.0. The servers and the manager
are upgraded.

1. A client overwrites 24 blocks, and all writes are acknowledged. server-0 crashes at once.
2. The operator takes a snapshot. The disk stays attached, and its client stays connected.
3. server-1 crashes. The rebuild for server-0 has not ended.
4. server-0 starts from an image that lacks only the writes of step 1. The client reads its disk.

Each read must return the new data, or wait for server-1. --control leaves the snapshot out.
--released runs the release on all nodes, and --upgraded on none.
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
    poll_requests,
    poll_until,
    read_labels,
    run_script,
    start_write,
)

DISK_MIB = 96
# A step of 19 stripes reaches every pair of the three servers, and groups of every rebuild order.
OFFSETS = [index * 19 * STRIPE_BYTES for index in range(24)]
MAX_ATTEMPT_COUNT = 4
# From the first crash on, so that the rebuild lasts longer than the steps, as with much data.
DEVICE_SPEED = 0.02


def count_labels(handle):
    return dict(collections.Counter(read_labels(handle, OFFSETS, 10)))


def run_attempt(is_control):
    """Returns the disk's labels in step 2, in step 4 and after the return of server-1. Returns
    None if a heartbeat or a position record has fallen between the writes and the crash, and so
    reveals the old image."""
    release = os.environ["FLOWDISK_278259CF"]
    with LocalPool(program=release, server_iops=20000, server_size="256M") as pool:
        if "--released" not in sys.argv:
            pool.program = "flowdisk"
            for node in ["manager-0", *pool.servers] + ["host-0"] * ("--upgraded" in sys.argv):
                pool.control("stop", node)
                pool.control("start", node)
                pool.wait_until_ready()
        handle = connect_nbd(pool.create_attached_disk("disk", f"{DISK_MIB}M"))
        for index in range(DISK_MIB):
            handle.pwrite(b"\xa5" * MIB, index * MIB)
        for offset in OFFSETS:
            handle.pwrite(create_block("old"), offset)
        time.sleep(5)
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        pool.control("pause", "server-0")
        shutil.copyfile(pool.get_device_path("server-0"), image_path)
        pool.control("resume", "server-0")
        time.sleep(0.05)
        cookies = [start_write(handle, create_block("new"), offset) for offset in OFFSETS]
        poll_requests(handle, 10)
        os.kill(process_ids["server-0"], signal.SIGSTOP)
        pool.control("slow", "server-1", "server-2", "--speed", DEVICE_SPEED)
        pool.control("kill", "server-0")
        if not all(handle.aio_command_completed(cookie) for cookie in cookies):
            raise SetupError("the writes have not completed within 10 s")
        time.sleep(1.5)
        if not is_control:
            pool.run("snapshot", "create", "disk@backup")
        counts = [count_labels(handle)]
        print(f"{pool.get_status()['degraded_groups']} groups are degraded at the second crash")
        pool.control("kill", "server-1")
        shutil.copyfile(image_path, pool.get_device_path("server-0"))
        pool.control("slow", "server-1", "server-2", "--speed", 1)
        pool.control("start", "server-0")
        time.sleep(8)
        if pool.get_status()["unavailable_groups"] > 0:
            print("the pool has recognized the old image")
            return None
        counts.append(count_labels(handle))
        pool.control("start", "server-1")
        pool.wait_until_ready()
        pool.wait_for_rebuild(len(pool.servers))
        # The offers of server-1 may outlast the rebuild.
        poll_until(lambda: count_labels(handle).keys() == {"new"}, 30)
        return counts + [count_labels(handle)]


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (counts := run_attempt(is_control)) is not None:
            return any(count.keys() - {"new", "timeout"} for count in counts), (
                "expected only new data or waiting reads from the disk before, during and "
                f"after the outage of server-1, got {counts}"
            )
    return False, f"expected no older data, got unavailable groups in {MAX_ATTEMPT_COUNT} attempts"


run_script(main)
