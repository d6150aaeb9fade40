#!/usr/bin/python3
"""O23, D19: `server abandon` needs --accept-data-loss while a detached disk's replay log waits.

Both servers of acknowledged writes crash, and the disk is detached, so that etcd stores its replay
log. server-0 starts from an image that lacks only those writes. server-1, which has their only
copy, is abandoned without --accept-data-loss. If that is refused, server-1 starts again.

--variant remove uses `server remove`. --control attaches the disk before the command.
"""

import shutil
import time

from catalog_steps import OFFSETS, count_labels, detach_disk, write_blocks
from local_pool import (
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    poll_until,
    run_script,
    start_write,
)

MAX_ATTEMPT_COUNT = 4


def run_attempt(is_control):
    """Returns None if a position record before the crash has revealed the old image."""
    with LocalPool(servers=4, hosts=2, server_iops=0) as pool:
        uri = pool.create_attached_disk("disk", "8M")
        write_blocks(uri, "old")
        handle = connect_nbd(uri)
        time.sleep(5)
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        pool.control("pause", "server-0")
        shutil.copyfile(pool.get_device_path("server-0"), image_path)
        pool.control("resume", "server-0")
        time.sleep(0.05)
        cookies = [start_write(handle, create_block("new"), offset) for offset in OFFSETS]
        poll_requests(handle, 10)
        pool.crash_nodes({server: process_ids[server] for server in pool.servers[:2]})
        if not all(handle.aio_command_completed(cookie) for cookie in cookies):
            raise SetupError("the writes have not completed within 10 s")
        time.sleep(1.5)
        handle.shutdown()
        detach_disk(pool, "disk")
        time.sleep(2)
        shutil.copyfile(image_path, pool.get_device_path("server-0"))
        pool.control("start", "server-0")

        def is_rebuilt():
            status = pool.get_status()
            return status["degraded_groups"] + status["unavailable_groups"] == 0

        if not poll_until(is_rebuilt, 20):
            print("the pool has recognized the old image")
            return None
        if is_control:
            pool.attach_disk("disk", "host-1")
        time.sleep(4)
        print(f"problems before the command: {pool.get_status()['problems']}")
        result = pool.run("server", get_option("--variant", "abandon"), "server-1", check=False)
        if result.returncode != 0:
            print(result.stderr.strip())
            pool.control("start", "server-1")
            pool.wait_until_ready()
        return result.returncode, count_labels(pool.attach_disk("disk", "host-1"))


def main(is_control):
    for _ in range(MAX_ATTEMPT_COUNT):
        if result := run_attempt(is_control):
            exit_status, labels = result
            return labels.keys() != {"new"}, (
                f"expected only new blocks, got {labels} after the exit status {exit_status}"
            )
    raise SetupError(f"the old image was recognized in {MAX_ATTEMPT_COUNT} attempts")


run_script(main)
