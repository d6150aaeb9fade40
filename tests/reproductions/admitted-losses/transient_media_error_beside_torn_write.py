#!/usr/bin/python3
"""Checks that a transient media error on the last acknowledged version survives a torn write's
resolution (D3).

A write reaches only A, and a crash tears it. The acknowledged version is then unreadable for 20 s,
beyond the resolver's 1 s. By default that error is on A, and B has a blank device. With
--error-on-partner it is on B, and A's retained version is corrupt. Needs root for FUSE.

--flip-bit damages the write after its sync mark, so that recovery keeps the commit. B then has a
corrupt block instead of a blank device, because only B shows that the write was not acknowledged.
--old-commit lets release 88abd4d run until the crash. Its commits have no sync mark, so recovery
keeps the torn write for the resolver.
--control has no media error.
"""

import os
import signal
import sys
import time

from local_pool import (
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    damage_last_block,
    find_block,
    find_unsealed_commit,
    flip_bit,
    poll_requests,
    read_label,
    read_sync_mark,
    reconnect_nbd,
    run_script,
    start_write,
    tear_block,
)
from media_error_device import MediaErrorDevice

OLD_PROGRAM = os.environ["FLOWDISK_SOURCE"] + "/build/release-88abd4d/flowdisk"


def wait_for_sync_mark(path, earlier_sync_mark):
    """Polls without a delay, because the crash must precede the commit's seal."""
    deadline = time.monotonic() + 5
    while read_sync_mark(path) == earlier_sync_mark:
        if time.monotonic() > deadline:
            raise SetupError(f"the sync mark of {path} has not advanced after 5 s")


def main(is_control):
    keeps_commit = "--flip-bit" in sys.argv
    is_old_commit = "--old-commit" in sys.argv
    with LocalPool(program=OLD_PROGRAM if is_old_commit else "flowdisk") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        block = create_block("acknowledged")
        handle.pwrite(block, 0)
        handle.pwrite(create_block("other"), 8192)
        time.sleep(3)
        server_a, server_b = pool.find_holders(block)
        process_ids = pool.get_process_ids()
        sync_mark = read_sync_mark(pool.get_device_path(server_a))
        os.kill(process_ids[server_b], signal.SIGSTOP)
        start_write(handle, create_block("torn"), 0)
        poll_requests(handle, 0.01)
        if keeps_commit:
            wait_for_sync_mark(pool.get_device_path(server_a), sync_mark)
        pool.crash_nodes(process_ids)
        path = pool.get_device_path(server_a)
        commit, offset = find_unsealed_commit(path), find_block(path, create_block("torn"))
        if not commit or not commit[0] < offset < commit[1]:
            raise SetupError(f"the write is not in an unsealed last commit of {server_a}")
        if is_old_commit:
            flip_bit(path, offset + 100)
        elif keeps_commit:
            damage_last_block(path, offset + 100)
        else:
            tear_block(path, offset, sync_mark)
        if "--error-on-partner" in sys.argv:
            flip_bit(path, find_block(path, block) + 100)
            device = MediaErrorDevice(pool, server_b)
        else:
            if keeps_commit:
                partner_path = pool.get_device_path(server_b)
                flip_bit(partner_path, find_block(partner_path, block) + 100)
            else:
                pool.control("wipe", server_b)
            device = MediaErrorDevice(pool, server_a)
        if not is_control:
            device.set_media_error(find_block(device.image_path, block), 0)
        pool.program = "flowdisk"
        pool.control("start", *process_ids)
        handle = reconnect_nbd(uri)
        time.sleep(15)
        print("read during the error:", read_label(handle, timeout=5))
        device.set_media_error(-1, 0)
        time.sleep(12)
        label = read_label(handle)
        return (
            label != "acknowledged",
            f"expected 'acknowledged' after the error has ended, got '{label}'",
        )


run_script(main)
