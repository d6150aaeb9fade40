#!/usr/bin/python3
"""N1, D4, D19: a snapshot that precedes the former host's replay log reads older data.

1. A client overwrites 24 blocks, and all writes are acknowledged. The operator detaches the disk.
2. server-0 and the manager crash at that time, and the former host's agent is stopped.
3. The manager restarts, and the operator takes a snapshot. The agent then starts with its log.
4. server-1 crashes. The rebuild for server-0 has not ended.
5. server-0 starts from an image that lacks only the writes of step 1. host-1 reads the snapshot
   and a clone of it, and then the disk.

No host loses power, and the former host answers the detachment. Each read must return the new data,
or wait for server-1. --control starts the agent before the snapshot. --rollback also rolls the disk
back to the snapshot in step 3, and --delete deletes the snapshot there instead of reading it.
--program selects another program than `flowdisk`.
"""

import collections
import os
import shutil
import signal
import subprocess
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
SNAPSHOT_TIMEOUT_SECONDS = 15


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


def try_create_snapshot(pool):
    """Returns False if the command fails or waits, which keeps the promises."""
    try:
        arguments = "snapshot", "create", "disk@backup"
        result = pool.run(*arguments, check=False, timeout=SNAPSHOT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return False
    print(f"snapshot create: exit status {result.returncode} {result.stderr.strip()}")
    return result.returncode == 0


def run_attempt(is_control):
    """Returns the labels of each read, or None if a heartbeat or a position record has fallen
    between the writes and the crash, and so reveals the old image."""
    program = get_option("--program", "flowdisk")
    with LocalPool(program=program, hosts=2, server_iops=20000, server_size="256M") as pool:
        image_path = pool.root / "image"
        crash_after_writes(pool, image_path)
        pool.control("start", "manager-0", *["host-0"] * is_control)
        wait_until(lambda: pool.run("status", check=False).stdout, "a manager leads")
        time.sleep(2)
        if not try_create_snapshot(pool):
            return {}
        if "--rollback" in sys.argv:
            pool.run("snapshot", "rollback", "disk@backup")
        if "--delete" in sys.argv:
            pool.run("snapshot", "delete", "disk@backup")
        if not is_control:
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
        uris = {}
        if "--delete" not in sys.argv:
            result = pool.run("snapshot", "attach", "disk@backup", "--host", "host-1")
            uris["snapshot"] = result.stdout.strip()
            pool.run("disk", "create", "clone", "--from", "disk@backup")
            uris["clone"] = pool.attach_disk("clone", "host-1")
        counts = {name: count_labels(uri) for name, uri in uris.items()}
        uris["disk"] = pool.attach_disk("disk", "host-1")
        counts["disk"] = count_labels(uris["disk"])
        pool.control("start", "server-1")
        pool.wait_until_ready()
        return counts | {f"{name} with server-1": count_labels(uri) for name, uri in uris.items()}


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (counts := run_attempt(is_control)) is not None:
            return any(count.keys() - {"new", "timeout"} for count in counts.values()), (
                f"expected only new data, waiting reads or no snapshot, got {counts}"
            )
    raise SetupError(f"the pool has recognized the old image in {MAX_ATTEMPT_COUNT} attempts")


run_script(main)
