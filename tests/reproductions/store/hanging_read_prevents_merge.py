#!/usr/bin/python3
"""B3, A1, A7: a read that hangs on a last full copy waits, although a merge could serve it.

server-1 is paused and evicted, and a sector is written to server-0 and the substitute. server-1
resumes. Reads of that sector now take 40 s to fail on server-0, whose writes still complete. The
catch-up of server-1 waits for the same read, and server-0 is not evicted.

--control also pauses server-0, so that the other two servers merge.
"""

import time

from media_error_device import MediaErrorDevice
from local_pool import SetupError, connect_nbd, run_script
from store_pool import MIB, LocalPool, write_chunks

DISK_MIB = 96
ERROR_DELAY_SECONDS = 40
BLOCK = b"<marked>".ljust(4096, b"m")


def wait_for_servers(pool, up_count):
    deadline = time.monotonic() + 30
    while pool.get_json("status")["servers_up"] != up_count:
        if time.monotonic() > deadline:
            raise SetupError(f"servers_up is not {up_count} after 30 s")
        time.sleep(0.1)


def main(is_control):
    with LocalPool(server_iops=1000, settings=["pool.group_count=1"]) as pool:
        pool.control("stop", "server-0")
        device = MediaErrorDevice(pool, "server-0")
        pool.control("start", "server-0")
        pool.wait_for_rebuild(3)
        handle = connect_nbd(pool.create_attached_disk("disk", f"{DISK_MIB}M"))
        write_chunks(handle, 0, DISK_MIB)
        pool.control("pause", "server-1")
        wait_for_servers(pool, 2)
        offset = (DISK_MIB - 1) * MIB
        handle.pwrite(BLOCK, offset)
        device.set_media_error(device.image_path.read_bytes().index(BLOCK), ERROR_DELAY_SECONDS)
        pool.control("resume", "server-1")
        wait_for_servers(pool, 3)
        if pool.get_json("status")["degraded_groups"] == 0:
            raise SetupError("the rebuild ended before server-1 returned")
        if is_control:
            pool.control("pause", "server-0")
        start = time.monotonic()
        is_intact = handle.pread(len(BLOCK), offset) == BLOCK
        latency = time.monotonic() - start
        print(pool.run("server", "list").stdout)
        return (
            latency > 10 or not is_intact,
            f"expected the written data within 10 s, got {'it' if is_intact else 'other data'}"
            f" after {latency:.1f} s",
        )


run_script(main)
