#!/usr/bin/python3
"""The documented remedy for an unreadable end of the log on both partners loses an acknowledged
write (B1).

The pool crashes just after a write. The first page of that commit is unreadable on both servers,
and the operator overwrites it with zeros as docs/operations.md says. Both data blocks are intact.
Needs root for FUSE.

--control makes the page unreadable on one server only.
"""

import os
import time

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    crash_after_write,
    read_label,
    reconnect_nbd,
    run_script,
)
from media_error_device import MediaErrorDevice


def main(is_control):
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", "4M")
        nodes = list(pool.get_process_ids())
        locations = crash_after_write(pool, uri)
        devices = {
            server: MediaErrorDevice(pool, server)
            for server in list(locations)[: 1 if is_control else 2]
        }
        for server, device in devices.items():
            device.set_media_error(locations[server][0], 0)
        pool.control("start", *nodes, check=False)
        handle = reconnect_nbd(uri)
        if (label := read_label(handle, timeout=30)) == "timeout":
            for server, device in devices.items():
                print(server, pool.read_log(server).splitlines()[-1])
                with open(device.image_path, "r+b") as image:
                    os.pwrite(image.fileno(), bytes(BLOCK_BYTES), locations[server][0])
                device.set_media_error(-1, 0)
            pool.wait_until_ready()
            label = read_label(handle)
        time.sleep(2)
        return (
            label not in ("new", "EIO"),
            f"expected 'new' or EIO, got '{label}' (health: {pool.get_status()['health']})",
        )


run_script(main)
