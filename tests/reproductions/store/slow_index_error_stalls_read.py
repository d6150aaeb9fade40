#!/usr/bin/python3
"""A read waits for a slow media error in the index, although the other copy is intact (B3, D2).

In a pool of two servers, one sector of an index leaf on server-0 fails after 20 s, as on a drive
that retries. The store has more extents than its cache holds, as any large store does. A client
then reads each block of a disk. Needs root for FUSE.
--control puts the same error into a sector of that disk's data, whose read goes to the other
server after 3 s.
"""

import struct

from local_pool import MIB, LocalPool, SetupError, run_script
from media_error_device import MediaErrorDevice
from model_disk import ModelDisk
from store_layout import StoreLayout

ERROR_DELAY_SECONDS, MAX_STALL_SECONDS, ATTEMPT_COUNT = 20, 10, 6


def find_data_offset(image_path, sector):
    """`sector` is one of the first disk, whose write has version `sector // 8 + 1`."""
    with open(image_path, "rb") as image:
        offset = image.read(128 * MIB).find(struct.pack("<QQ", sector, sector // 8 + 1))
    if offset < 0:
        raise SetupError(f"sector {sector} is not in the first 128 MiB of the device")
    return offset


def main(is_control):
    with LocalPool("pool.group_count=16", servers=2, server_size="3G", server_iops=0) as pool:
        # Its extents are the first in the index.
        victim = ModelDisk(pool, "victim", "32M")
        victim.fill_sequentially(min=8, max=8, stride=8, depth=32)
        large = ModelDisk(pool, "large", "1000M")
        large.fill_sequentially()
        large.run_load(trim=1, min=1, max=1, stride=2, depth=512)
        pool.control("stop", "server-0")
        device = MediaErrorDevice(pool, "server-0")
        pool.control("start", "server-0")
        pool.wait_until_ready()
        max_latency = 0
        # The reads of a group may all go to server-1, so each attempt damages another group.
        for attempt in range(ATTEMPT_COUNT):
            device.set_media_error(-1, 0)
            # One write to each leaf of the large disk evicts the other leaves from the cache.
            for _ in range(3):
                large.run_load(start=1, min=1, max=1, stride=256, depth=128)
            forward_runs = [
                run for run in StoreLayout(device.image_path).list_runs() if run.is_forward
            ]
            if is_control:
                offset = find_data_offset(device.image_path, 8000 + 128 * attempt)
            else:
                offset = forward_runs[-1].page_offsets[2 + attempt]
            device.set_media_error(offset, ERROR_DELAY_SECONDS)
            result = victim.verify_contents(min=8, max=8, stride=8, depth=1)
            if result["errors"] or result["mismatches"]:
                return True, f"expected correct reads, got {result}"
            if (max_latency := max(max_latency, result["max_latency"])) > 2:
                break
        if not is_control and max_latency <= 2 and "parity" not in pool.read_log("server-0"):
            raise SetupError(f"no read reached the media error in {ATTEMPT_COUNT} attempts")
        return max_latency > MAX_STALL_SECONDS, (
            f"expected every read within {MAX_STALL_SECONDS} s, got one of {max_latency} s"
        )


run_script(main)
