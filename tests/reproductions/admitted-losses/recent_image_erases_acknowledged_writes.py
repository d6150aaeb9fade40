#!/usr/bin/python3
"""A store that is rolled back by a few seconds passes as current, and acknowledged writes are
erased (B1, D4).

A snapshot of server-0's device is taken, and a client writes. The pool then crashes, or with
--clean is shut down. server-0 returns from the snapshot, and server-1 starts up to 12 s after the
others. Reads return old data, and server-1's catch-up replaces the last good copy.

--control keeps the current device. --no-delay starts all servers together.
"""

import os
import signal
import subprocess
import sys
import time

from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    read_labels,
    reconnect_nbd,
    run_script,
)

OFFSETS = range(0, 48 * STRIPE_BYTES, STRIPE_BYTES)


def main(is_control):
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        for offset in OFFSETS:
            handle.pwrite(create_block("old"), offset)
        time.sleep(2)
        process_ids = pool.get_process_ids()
        device, snapshot = pool.get_device_path("server-0"), pool.root / "snapshot"
        os.kill(process_ids["server-0"], signal.SIGSTOP)
        subprocess.run(["cp", "--sparse=always", device, snapshot], check=True)
        os.kill(process_ids["server-0"], signal.SIGCONT)
        for offset in OFFSETS:
            handle.pwrite(create_block("new"), offset)
        handle.shutdown()
        time.sleep(2)
        if "--clean" in sys.argv:
            pool.control("down")
        else:
            pool.crash_nodes(process_ids)
        if not is_control:
            snapshot.replace(device)

        pool.control(
            "start",
            *(name for name in process_ids if name != "server-1" or "--no-delay" in sys.argv),
        )
        handle = reconnect_nbd(uri)
        stale_count = read_labels(handle, OFFSETS, 12).count("old")
        pool.control("start", "server-1")
        pool.wait_until_ready()
        health = pool.get_status()["health"]
        pool.control("stop", "server-0")
        lost_count = len(OFFSETS) - read_labels(handle, OFFSETS, 30).count("new")
        return (
            stale_count + lost_count > 0,
            (
                f"expected 0 stale and 0 lost of {len(OFFSETS)} acknowledged writes, got"
                f" {stale_count} stale reads without server-1, and {lost_count} writes missing on"
                f" the other servers afterwards (health: {health})"
            ),
        )


run_script(main)
