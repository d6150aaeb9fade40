#!/usr/bin/python3
"""B1, D4: a returning partner restores the write-zeroes of a clone that an old image lacks.

`vm` descends from `template`, a clone of `golden` that is never attached. Each server gets a blank
device in turn, and so keeps only the nearest ancestor of `vm`. A client zeroes inherited blocks,
and writes others beside them. The pool loses power, and server-0 starts from an image without those
requests while server-1 is down. The disk is read only after server-1 has returned.

--control attaches `template` once, which gives the servers its ancestors.
"""

import shutil
import time

from catalog_steps import DISK_SIZE, OFFSETS, count_labels, detach_disk, write_blocks
from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    poll_requests,
    poll_until,
    reconnect_nbd,
    run_script,
    start_write,
)

MAX_ATTEMPT_COUNT = 4
WRITTEN_OFFSETS = [offset + 2 * BLOCK_BYTES for offset in OFFSETS]


def create_clone(pool, is_control):
    write_blocks(pool.create_attached_disk("golden", DISK_SIZE), "golden")
    pool.run("snapshot", "create", "golden@release")
    pool.run("disk", "create", "template", "--from", "golden@release")
    if is_control:
        count_labels(pool.attach_disk("template"))
    pool.run("snapshot", "create", "template@release")
    pool.run("disk", "create", "vm", "--from", "template@release")
    count_labels(pool.attach_disk("vm"))
    detach_disk(pool, "vm")


def complete_requests(handle, cookies):
    poll_requests(handle, 10)
    if not all(handle.aio_command_completed(cookie) for cookie in cookies):
        raise SetupError("the requests have not completed within 10 s")


def run_attempt(is_control):
    """Returns None if a position record before the power loss has revealed the old image."""
    with LocalPool(server_iops=0) as pool:
        create_clone(pool, is_control)
        for server in pool.servers:
            pool.control("wipe", server)
            pool.control("start", server)
            pool.wait_until_ready()
        uri = pool.attach_disk("vm")
        write_blocks(uri, "old", WRITTEN_OFFSETS)
        handle = connect_nbd(uri)
        time.sleep(5)
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        pool.control("pause", "server-0")
        shutil.copyfile(pool.get_device_path("server-0"), image_path)
        pool.control("resume", "server-0")
        time.sleep(0.05)
        complete_requests(handle, [handle.aio_zero(BLOCK_BYTES, offset) for offset in OFFSETS])
        # The watermark of each round of writes confirms the previous requests.
        for offsets in WRITTEN_OFFSETS, [offset + BLOCK_BYTES for offset in WRITTEN_OFFSETS]:
            cookies = [start_write(handle, create_block("new"), offset) for offset in offsets]
            complete_requests(handle, cookies)
        pool.simulate_power_loss(process_ids)

        shutil.copyfile(image_path, pool.get_device_path("server-0"))
        pool.control("start", *process_ids.keys() - {"server-1"})

        def is_rebuilt():
            status = pool.get_status()
            return status["degraded_groups"] + status["unavailable_groups"] == 0

        time.sleep(5)
        if not poll_until(is_rebuilt, 20):
            print("the pool has recognized the old image")
            return None
        pool.control("start", "server-1")
        pool.wait_until_ready()
        time.sleep(5)
        reconnect_nbd(uri).shutdown()
        return count_labels(uri), count_labels(uri, WRITTEN_OFFSETS)


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if result := run_attempt(is_control):
            zeroed_labels, written_labels = result
            # The last of these writes may be in doubt on the partner, which then does not offer it.
            if written_labels.get("new", 0) < len(WRITTEN_OFFSETS) - 1:
                raise SetupError(f"expected restored writes beside the zeros, got {written_labels}")
            return zeroed_labels.keys() != {"zeros"}, (
                f"expected only zeros, got {zeroed_labels}; the writes have {written_labels}"
            )
    raise SetupError(f"the old image was recognized in {MAX_ATTEMPT_COUNT} attempts")


run_script(main)
