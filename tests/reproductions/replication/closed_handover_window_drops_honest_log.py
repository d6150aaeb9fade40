#!/usr/bin/python3
"""D19, D4: the manager discards the replay log of a host that has released its disk in order.

1. A client overwrites 24 blocks, and all writes are acknowledged. The operator detaches the disk.
2. server-0 and the manager crash at that time, and the former host's agent is stopped.
3. The manager restarts. The agent starts 15 s later, with its log, and connects to the manager.
4. server-1 crashes. The rebuild for server-0 has not ended.
5. server-0 starts from an image that lacks only the writes of step 1. The same host reads the disk.

The host never loses power, and answers the detachment. Each read must return the new data, or wait
for server-1. --control starts the agent together with the manager. --released runs
FLOWDISK_RELEASED_PROGRAM instead of `flowdisk`. --snapshot replaces the 15 s with a snapshot of the
detached disk: the log is then accepted, but the servers skip its sealed layer.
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
AGENT_OUTAGE_SECONDS = 15


def count_labels(uri):
    return dict(collections.Counter(read_labels(reconnect_nbd(uri), OFFSETS, 10)))


def run_attempt(is_control):
    """Returns the labels before and after the return of server-1, or None if a heartbeat or a
    position record has fallen between the writes and the crash, and so reveals the old image."""
    program = os.environ["FLOWDISK_RELEASED_PROGRAM"] if "--released" in sys.argv else "flowdisk"
    with LocalPool(program=program, server_iops=20000, server_size="256M") as pool:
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
        start_time = time.monotonic()
        if not all(handle.aio_command_completed(cookie) for cookie in cookies):
            raise SetupError("the writes have not completed within 10 s")
        handle.shutdown()
        pool.run("disk", "detach", "disk")
        os.kill(process_ids["manager-0"], signal.SIGSTOP)
        print(f"the detachment ended {time.monotonic() - start_time:.2f} s after the writes")
        pool.control("slow", "server-1", "server-2", "--speed", DEVICE_SPEED)
        pool.control("kill", "server-0", "manager-0")
        pool.control("stop", "host-0")
        pool.control("start", "manager-0")
        if is_control:
            pool.control("start", "host-0")
        wait_until(lambda: pool.run("status", check=False).stdout, "a manager leads")
        if "--snapshot" in sys.argv:
            pool.run("snapshot", "create", "disk@backup")
        else:
            time.sleep(AGENT_OUTAGE_SECONDS)
        if not is_control:
            pool.control("start", "host-0")
        time.sleep(3)
        status = pool.get_status()
        print(f"{status['degraded_groups']} groups are degraded at the second crash")
        pool.control("kill", "server-1")
        shutil.copyfile(image_path, pool.get_device_path("server-0"))
        pool.control("slow", "server-1", "server-2", "--speed", 1)
        pool.control("start", "server-0")
        time.sleep(8)
        if pool.get_status()["unavailable_groups"] > 0:
            print("the pool has recognized the old image")
            return None
        uri = pool.attach_disk("disk")
        counts = [count_labels(uri)]
        pool.control("start", "server-1")
        pool.wait_until_ready()
        return counts + [count_labels(uri)]


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (counts := run_attempt(is_control)) is not None:
            return any(count.keys() - {"new", "timeout"} for count in counts), (
                "expected only new data or waiting reads during and after the outage of server-1, "
                f"got {counts}"
            )
    return False, f"expected no older data, got unavailable groups in {MAX_ATTEMPT_COUNT} attempts"


run_script(main)
