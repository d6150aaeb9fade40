#!/usr/bin/python3
"""The zeros ahead of the log exceed the prefix to which a server limits its file (S8). Needs root.

Each store file of 128 MiB lies on an ext4 file system of its own, on which another file leaves
16 MiB free. The servers limit themselves to a prefix, so that the file system does not fill. A
client overwrites a disk of 4 MiB with small writes, before and after restarts of the servers.

--control leaves the other file out. --program PATH selects another release.
"""

import os
import random
import subprocess

from local_pool import (
    BLOCK_BYTES,
    MIB,
    LocalPool,
    get_option,
    poll_requests,
    reconnect_nbd,
    run_script,
    start_write,
)

FREE_MIB = get_option("--free-mib", 16)
START_COUNT = get_option("--starts", 3)


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def get_free_bytes(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def move_store(pool, server, is_control):
    """Returns the mount point of the store's new file system."""
    image, directory = pool.root / f"{server}.image", pool.root / server
    directory.mkdir()
    run_command("truncate", "--size=200M", image)
    run_command("mkfs.ext4", "-q", "-m0", "-b4096", image)
    run_command("mount", "-o", "loop", image, directory)
    pool.cleanup_actions.append(lambda: subprocess.run(["umount", "--lazy", directory]))
    link = pool.get_device_path(server)
    run_command("cp", "--sparse=always", link, directory / "device")
    link.unlink()
    link.symlink_to(directory / "device")
    if not is_control:
        byte_count = get_free_bytes(directory) - FREE_MIB * MIB
        run_command("fallocate", "-l", byte_count, directory / "other")
    return directory


def main(is_control):
    with LocalPool(servers=2, server_iops=0, program=get_option("--program", "flowdisk")) as pool:
        uri = pool.create_attached_disk("vm", "4M")
        pool.control("down")
        directories = [move_store(pool, server, is_control) for server in pool.servers]
        free_kib, is_stalled = [], False
        while len(free_kib) < START_COUNT and not is_stalled:
            pool.control("up")
            handle = reconnect_nbd(uri)
            for _ in range(1200):
                for _ in range(4):
                    offset = random.randrange(0, 4 * MIB, 4 * BLOCK_BYTES)
                    start_write(handle, b"x" * 4 * BLOCK_BYTES, offset)
                poll_requests(handle, 15)
                if is_stalled := handle.aio_in_flight() > 0:
                    break
            stopped_count = len(set(pool.servers) - set(pool.get_process_ids()))
            free_kib.append(min(map(get_free_bytes, directories)) // 1024)
            pool.control("down")
        return is_stalled or free_kib[-1] < 1024, (
            f"expected free space and no stall, got {free_kib} KiB free after each start,"
            f" stalled: {is_stalled}, {stopped_count} stopped servers"
        )


run_script(main)
