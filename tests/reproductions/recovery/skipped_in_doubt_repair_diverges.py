#!/usr/bin/python3
"""Transient read errors during a restart leave two different copies of a block (B2, D12).

An unacknowledged write reaches only A, and the pool crashes. The
block is unreadable on both servers while
the pool restarts. --control has no read errors.
"""

import os
import signal
import time

from media_error_device import MediaErrorDevice
from local_pool import (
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


def main(is_control):
    with LocalPool("pool.group_count=1") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("data-old"), 0)
        time.sleep(2)
        server_a, server_b = pool.find_holders(create_block("data-old"))
        process_ids = pool.get_process_ids()
        os.kill(process_ids[server_b], signal.SIGSTOP)
        start_write(handle, create_block("data-new"), 0)
        poll_requests(handle, 0.3)
        pool.crash_nodes(process_ids)
        if pool.find_holders(create_block("data-new")) != [server_a]:
            raise SetupError(f"the write is not on {server_a} alone")
        devices = [MediaErrorDevice(pool, server) for server in (server_a, server_b)]
        for device in devices:
            device.set_unreadable_marker("none" if is_control else "<data-")
        pool.control("start", *process_ids)
        handle = reconnect_nbd(uri)
        print("first read:", read_label(handle, 0, 30))
        for device in devices:
            device.set_unreadable_marker("none")
        pool.wait_until_ready()
        time.sleep(6)
        labels = [read_label(handle) for _ in range(100)]
        print("health:", pool.get_status()["health"])
        for server in (server_a, server_b):
            pool.control("stop", server)
            labels.append(read_label(handle))
            pool.control("start", server)
            pool.wait_until_ready()
        changes = [
            label for index, label in enumerate(labels) if index == 0 or label != labels[index - 1]
        ]
        return (
            len(changes) > 1,
            f"expected one value without a write, got {len(changes)} in turn: {changes[:6]}",
        )


run_script(main)
