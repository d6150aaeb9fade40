#!/usr/bin/python3
"""After an accepted loss, an old copy replaces acknowledged zeros on both servers (B1, B2, D4).

Two servers lose their data, and `server abandon --accept-data-loss` restarts their groups empty.
A new attachment zeroes the disk, and reads zeros. Then an old copy becomes a member:
undrain: that of a server which was drained before the loss. --control waits until it is dropped.
image: that on the earlier device of one of the two servers. --control restarts it without that.
"""

import os
import time

from local_pool import (
    MIB,
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    get_option,
    reconnect_nbd,
    run_script,
)

DISK_BYTES = 8 * MIB
RETENTION_SECONDS = 40


def count_nonzero_stripes(handle):
    offsets = range(0, DISK_BYTES, STRIPE_BYTES)
    return sum(any(handle.pread(STRIPE_BYTES, offset)) for offset in offsets)


def main(is_control):
    is_image_case = get_option("--case", "image") == "image"
    with LocalPool(servers=3 if is_image_case else 5) as pool:
        handle = reconnect_nbd(pool.create_attached_disk("vm", DISK_BYTES))
        handle.pwrite(b"A" * DISK_BYTES, 0)
        time.sleep(3)
        handle.shutdown()
        pool.run("disk", "detach", "vm", "--force")
        if not is_image_case:
            pool.run("server", "drain", "server-4", "--wait")
        process_ids = pool.get_process_ids()
        pool.crash_nodes({server: process_ids[server] for server in ("server-0", "server-1")})
        device_path, image_path = pool.get_device_path("server-1"), pool.root / "image"
        if is_image_case:
            os.link(device_path, image_path)
            pool.control("wipe", "server-1")
            pool.control("start", "server-1")
        time.sleep(8)
        for server in ["server-0"] if is_image_case else ["server-0", "server-1"]:
            pool.run("server", "abandon", server, "--accept-data-loss")
        pool.wait_until_ready()

        handle = reconnect_nbd(pool.attach_disk("vm"))
        handle.zero(DISK_BYTES, 0)
        if count_nonzero_stripes(handle) != 0:
            raise SetupError("the disk does not read as zeros after the write-zeroes")
        if is_image_case:
            pool.control("stop", "server-1")
            if not is_control:
                image_path.replace(device_path)
            pool.control("start", "server-1")
        else:
            time.sleep(RETENTION_SECONDS if is_control else 0)
            pool.run("server", "undrain", "server-4")
        pool.wait_until_ready()
        time.sleep(3)
        nonzero_count = count_nonzero_stripes(handle)
        print(pool.run("status").stdout)
        return nonzero_count > 0, f"expected only zeros, got old data in {nonzero_count} stripes"


run_script(main)
