#!/usr/bin/python3
"""A transient read fault during a rebuild destroys an intact last copy (B1, D2).

One server loses its device. While the pool rebuilds, its partner returns one block with a flipped
bit, as after a transfer error. The fault then ends and the device holds the right bytes, but the
store has replaced the entry with a lost marker, and never reads the block again.

--media-error fails the reads with EIO instead (needs root for FUSE). That alone holds. With --drain
too, the operator drains the partner, and the error lasts for 50 s more. --control has no read
fault.
"""

import sys
import time

from local_pool import (
    LocalPool,
    connect_nbd,
    create_block,
    find_block,
    flip_bit,
    read_label,
    run_script,
)
from media_error_device import MediaErrorDevice


def main(is_control):
    with LocalPool() as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "4M"))
        handle.pwrite(create_block("data"), 0)
        time.sleep(2)
        survivor, failed = pool.find_holders(create_block("data"))
        path = pool.get_device_path(survivor)
        offset = find_block(path, create_block("data")) + 100
        device = None
        if "--media-error" in sys.argv:
            pool.control("stop", survivor)
            device = MediaErrorDevice(pool, survivor)
            path = device.image_path
            pool.control("start", survivor)
            pool.wait_until_ready()
            # The substitute drops its copy after 30 s.
            time.sleep(40)

        def set_fault(is_active):
            if is_control:
                return
            if device:
                device.set_media_error(offset if is_active else -1, 0)
            else:
                flip_bit(path, offset)

        set_fault(True)
        start_time = time.monotonic()
        pool.control("wipe", failed)
        pool.wait_for_rebuild(servers_up=2)
        if "--drain" in sys.argv:
            pool.control("start", failed)
            pool.wait_until_ready()
            pool.run("server", "drain", survivor)
            time.sleep(50)
        set_fault(False)
        print(f"the fault lasted {time.monotonic() - start_time:.1f} s")
        pool.control("start", failed)
        pool.wait_until_ready()
        time.sleep(8)
        label = read_label(handle)
        return (
            label != "data",
            (
                f"expected 'data' after the fault has ended, got '{label}' (intact block on the"
                f" device: {create_block('data') in path.read_bytes()}; health:"
                f" {pool.get_status()['health']})"
            ),
        )


run_script(main)
