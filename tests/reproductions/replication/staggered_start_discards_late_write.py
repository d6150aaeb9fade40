#!/usr/bin/python3
"""STALE-32: the first new session discards late writes, depending on the order of the restarts.

1. The pool and the host lose power just after acknowledged writes of 24 blocks.
2. server-1 and the host start, and the host opens the only new session.
3. server-0 starts 3 s later, from an image without those writes. The host is paused for 1.5 s, so
   that server-0 has the new fence from server-1 before the host's request arrives.
4. server-2 starts 10 s after that. No client has read, so the disk must have every write.

--control starts the host after server-0. --no-pause leaves the order in step 3 to chance.
"""

import collections
import shutil
import sys
import time

from local_pool import (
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
)

OFFSETS = [index * 19 * STRIPE_BYTES for index in range(24)]
MAX_ATTEMPT_COUNT = 6


def run_attempt(is_control):
    """Returns the count of each label after the return of server-2, or None if a position record
    has fallen between the writes and the power loss, and so reveals the old image."""
    with LocalPool(server_iops=20000, server_size="64M") as pool:
        uri = pool.create_attached_disk("vm", "32M")
        handle = connect_nbd(uri)
        for offset in OFFSETS:
            handle.pwrite(create_block("old"), offset)
        time.sleep(3)
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        pool.control("pause", "server-0")
        shutil.copyfile(pool.get_device_path("server-0"), image_path)
        pool.control("resume", "server-0")
        cookies = [start_write(handle, create_block("new"), offset) for offset in OFFSETS]
        poll_requests(handle, 10)
        if not all(handle.aio_command_completed(cookie) for cookie in cookies):
            raise SetupError("the writes have not completed within 10 s")
        pool.simulate_power_loss(process_ids)
        shutil.copyfile(image_path, pool.get_device_path("server-0"))
        pool.control("start", *(process_ids.keys() - {"server-0", "server-2", "host-0"}))
        if not is_control:
            pool.control("start", "host-0")
        time.sleep(3)
        has_pause = not is_control and "--no-pause" not in sys.argv
        if has_pause:
            pool.control("pause", "host-0")
        pool.control("start", "server-0")
        time.sleep(1.5)
        if has_pause:
            pool.control("resume", "host-0")
        if is_control:
            pool.control("start", "host-0")
        handle = reconnect_nbd(uri)
        time.sleep(10)
        if pool.get_status()["unavailable_groups"] > 0:
            print("the pool has recognized the old image")
            return None
        pool.control("start", "server-2")
        pool.wait_until_ready()
        time.sleep(3)
        print(f"the host has rewritten {pool.read_log('host-0').count('only a returning')} blocks")
        return dict(collections.Counter(read_labels(handle, OFFSETS, 20)))


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if (counts := run_attempt(is_control)) is not None:
            return counts.keys() != {"new"}, f"expected only new data, got {counts}"
    raise SetupError(f"the pool has recognized the old image in {MAX_ATTEMPT_COUNT} attempts")


run_script(main)
