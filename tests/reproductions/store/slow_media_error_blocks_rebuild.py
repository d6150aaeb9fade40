#!/usr/bin/python3
"""One unreadable sector that takes seconds to fail blocks a rebuild and stalls other disks.

One 512 B sector of a cold disk is unreadable on server-0, and each read of it fails after 3 s, like
a drive's error recovery. The server with the other copy then fails. The rebuild reads the sector,
and server-0 is evicted for a stuck device although it has the last copy of its groups. It returns
only if no probe has read the sector meanwhile, and the rebuild then reads it again. The rebuild
never finishes, and another disk, whose data is intact on server-0, stalls.

--control makes the same sector fail at once. --delay SECONDS sets the time per failed read.
With --delay 7 --server-size 16T --server-iops 1000, probes rarely read the sector, as on a large
store, and the other disk stalls for 12 s in each cycle. Needs root for the FUSE mount.
"""

import re
import time

import nbd
from local_pool import connect_nbd, get_option, run_script
from store_pool import KIB, LocalPool
from media_error_device import MediaErrorDevice

STRIPE_BYTES = 64 * KIB
GROUP_COUNT = 480
SERVERS = [f"server-{index}" for index in range(4)]
DURATION_SECONDS = 60


def read_prefix(path):
    with open(path, "rb") as device:
        return device.read(600 << 20)


def measure_longest_wait(handle):
    """Reads 4 KiB of each group in turn, at depth 1 and at most 500 IOPS."""
    longest_wait, index = 0, 0
    end_time = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < end_time:
        cookie = handle.aio_pread(nbd.Buffer(4096), index % GROUP_COUNT * STRIPE_BYTES)
        while not handle.aio_command_completed(cookie) and time.monotonic() < end_time:
            handle.poll(100)
        longest_wait = max(longest_wait, time.monotonic() - start_time)
        index += 1
        time.sleep(0.002)
    return longest_wait


def main(is_control):
    size, iops = get_option("--server-size", "256M"), get_option("--server-iops", 10000)
    with LocalPool(servers=len(SERVERS), server_size=size, server_iops=iops) as pool:
        pool.control("stop", *SERVERS)
        device = MediaErrorDevice(pool, "server-0")
        pool.control("start", *SERVERS)
        time.sleep(5)
        pool.wait_until_ready()
        cold = connect_nbd(pool.create_attached_disk("cold", "1G"))
        other = connect_nbd(pool.create_attached_disk("other", "1G"))
        for index in range(GROUP_COUNT):
            cold.pwrite((b"COLDDATA%08d" % index).ljust(STRIPE_BYTES, b"."), index * STRIPE_BYTES)
            other.pwrite(b"o" * 4096, index * STRIPE_BYTES)
        time.sleep(2)
        match = list(re.finditer(rb"COLDDATA\d{8}", read_prefix(device.image_path)))[50]
        partner = next(s for s in SERVERS[1:] if match[0] in read_prefix(pool.get_device_path(s)))
        device.set_media_error(match.start(), 0 if is_control else get_option("--delay", 3.0))
        pool.control("kill", partner)

        longest_wait = measure_longest_wait(other)
        status = pool.get_json("status")
        device.set_media_error(-1, 0)
        eviction_count = pool.read_log("server-0").count("is down (a device request")
        return (
            longest_wait > 10 or status["degraded_groups"] > 0,
            (
                "expected a finished rebuild and no wait over 10 s, got a longest wait of"
                f" {longest_wait:.1f} s, {eviction_count} evictions of server-0, and"
                f" {status['degraded_groups']} degraded and"
                f" {status['unavailable_groups']} unavailable groups after {DURATION_SECONDS} s"
            ),
        )


run_script(main)
