#!/usr/bin/python3
"""After an undetected rollback, the partner's restored writes replace later zeros (B1, B2).

A snapshot of server-0's device is taken, and a client writes while etcd is down, so that no
position is recorded. The pool loses power, and server-0 returns from the snapshot. The client
zeroes the disk before server-1 starts.

--case small zeroes each block by itself. --control keeps the current device.
--keep-replay-log crashes only the processes. The agent then marks the missing writes as lost, and
reads of them wait for server-1, so the client zeroes without a read.
"""

import os
import signal
import subprocess
import sys
import time

from local_pool import (
    BLOCK_BYTES,
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    reconnect_nbd,
    run_script,
)

DISK_BYTES = 48 * STRIPE_BYTES
OFFSETS = range(0, DISK_BYTES, STRIPE_BYTES)


def main(is_control):
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", DISK_BYTES)
        handle = connect_nbd(uri)
        handle.pread(DISK_BYTES, 0)
        process_ids = pool.get_process_ids()
        pool.control("kill", "etcd-0")
        time.sleep(2)
        device_path, snapshot_path = pool.get_device_path("server-0"), pool.root / "snapshot"
        os.kill(process_ids["server-0"], signal.SIGSTOP)
        subprocess.run(["cp", "--sparse=always", device_path, snapshot_path], check=True)
        os.kill(process_ids["server-0"], signal.SIGCONT)
        for offset in OFFSETS:
            handle.pwrite(create_block("old"), offset)
        time.sleep(2)
        # The next commit of each server makes the confirmations durable.
        for offset in OFFSETS:
            handle.pwrite(bytes(BLOCK_BYTES), offset + BLOCK_BYTES)
        handle.shutdown()
        has_replay_log = "--keep-replay-log" in sys.argv
        (pool.crash_nodes if has_replay_log else pool.simulate_power_loss)(pool.get_process_ids())
        if not is_control:
            snapshot_path.replace(device_path)

        pool.control("start", *(name for name in process_ids if name != "server-1"))
        handle = reconnect_nbd(uri)
        if not has_replay_log:
            handle.pread(DISK_BYTES, 0)
        if get_option("--case", "large") == "small":
            for offset in OFFSETS:
                handle.zero(BLOCK_BYTES, offset)
        else:
            handle.zero(DISK_BYTES, 0)
        pool.control("start", "server-1")
        pool.wait_until_ready()
        time.sleep(3)
        nonzero_count = sum(any(handle.pread(BLOCK_BYTES, offset)) for offset in OFFSETS)
        return nonzero_count > 0, f"expected only zeros, got old data in {nonzero_count} blocks"


run_script(main)
