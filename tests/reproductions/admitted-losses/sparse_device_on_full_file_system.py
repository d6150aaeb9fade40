#!/usr/bin/python3
"""Servers with sparse device files exit when their file systems fill, from overwrites alone (S8,
B3).

Each device file of 128 MiB lies on its own tmpfs of 24 MiB. A test cluster's files stay sparse,
like those of a server that had no room to allocate them. A client overwrites one disk of 8 MiB at
random. Needs root.

--control uses file systems of 160 MiB.
"""

import random
import subprocess
import time

from local_pool import (
    BLOCK_BYTES,
    MIB,
    LocalPool,
    connect_nbd,
    poll_requests,
    run_script,
    start_write,
)


def main(is_control):
    with LocalPool() as pool:

        def count_stopped_servers():
            return len(set(pool.servers) - set(pool.get_process_ids()))

        pool.control("down")
        for server in pool.servers:
            device, mount_path = pool.get_device_path(server), pool.root / server
            mount_path.mkdir()
            subprocess.run(
                [
                    "mount",
                    "-t",
                    "tmpfs",
                    "-o",
                    f"size={160 if is_control else 24}m",
                    "tmpfs",
                    mount_path,
                ],
                check=True,
            )
            pool.cleanup_actions.append(
                lambda path=mount_path: subprocess.run(["umount", "--lazy", path])
            )
            subprocess.run(["cp", "--sparse=always", device, mount_path], check=True)
            device.unlink()
            device.symlink_to(mount_path / "device")
        pool.control("up")
        handle = connect_nbd(pool.create_attached_disk("vm", "8M"))
        for index in range(40_000):
            start_write(handle, b"x" * BLOCK_BYTES, random.randrange(0, 8 * MIB, BLOCK_BYTES))
            poll_requests(handle, 15)
            if is_stalled := handle.aio_in_flight() > 0:
                break
        exit_count = count_stopped_servers()
        pool.control("start", *pool.servers, check=False)
        time.sleep(15)
        return (
            exit_count > 0,
            (
                f"expected 3 running servers, got {exit_count} exits after {index} writes and "
                f"{count_stopped_servers()} more after a start; I/O stalled: {is_stalled}"
            ),
        )


run_script(main)
