#!/usr/bin/python3
"""A restart on a nearly full file system stops overwrites and trims, and purges disks (S3, S7).

The sparse device files of three servers, 28% full, share a tmpfs. Other files leave 4% of it free,
which is more than the test writes. At its next start, each server takes the blocks that its file
already has for its whole size, so its data exceeds its capacity. Needs root.

--control leaves the other files out.
"""

import os
import subprocess
import time

from local_pool import (
    BLOCK_BYTES,
    MIB,
    LocalPool,
    poll_requests,
    reconnect_nbd,
    run_script,
    start_write,
)

FILE_SYSTEM_MIB = 1500
FREE_SHARE = 0.04
DISK_MIB = 76
TIMEOUT_SECONDS = 20


def is_completed(handle):
    poll_requests(handle, TIMEOUT_SECONDS)
    return handle.aio_in_flight() == 0


def main(is_control):
    with LocalPool(server_size="256M") as pool:
        nodes = list(pool.get_process_ids())
        handle = reconnect_nbd(pool.create_attached_disk("deleted", "4M"))
        handle.pwrite(b"A" * 4 * MIB, 0)
        handle.shutdown()
        pool.run("disk", "detach", "deleted", "--force")
        pool.run("disk", "delete", "deleted")
        uri = pool.create_attached_disk("vm", DISK_MIB * MIB)
        handle = reconnect_nbd(uri)
        for index in range(DISK_MIB):
            handle.pwrite(b"A" * MIB, index * MIB)
        pool.control("down")

        mount_path = pool.root / "devices"
        mount_path.mkdir()
        options = f"size={FILE_SYSTEM_MIB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", mount_path], check=True)
        pool.cleanup_actions.append(lambda: subprocess.run(["umount", "--lazy", mount_path]))
        for server in pool.servers:
            device_path = pool.get_device_path(server)
            subprocess.run(["cp", "--sparse=auto", device_path, mount_path / server], check=True)
            device_path.unlink()
            device_path.symlink_to(mount_path / server)
        if not is_control:
            status = os.statvfs(mount_path)
            byte_count = int(status.f_bavail - FREE_SHARE * status.f_blocks) * status.f_frsize
            subprocess.run(["fallocate", "-l", str(byte_count), mount_path / "other"], check=True)
        pool.control("start", *nodes)
        time.sleep(12)

        deleted_count = len(pool.get_json("disk", "list-deleted"))
        handle = reconnect_nbd(uri)
        start_write(handle, b"B" * BLOCK_BYTES, 0)
        has_written = is_completed(handle)
        handle.aio_trim(MIB, 8 * MIB)
        has_trimmed = is_completed(handle)
        print(pool.run("status").stdout, pool.run("server", "list").stdout)
        return not (has_written and has_trimmed and deleted_count == 1), (
            "expected an overwrite, a trim and 1 recoverable disk, got"
            f" overwrite completed: {has_written}, both completed: {has_trimmed},"
            f" {deleted_count} recoverable disks"
        )


run_script(main)
