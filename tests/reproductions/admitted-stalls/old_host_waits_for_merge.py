#!/usr/bin/python3
"""During an upgrade, a host of release d64d0fd waits for the whole merge (B3, U1).

The servers are upgraded before the host, as documented. B misses 24 MiB of writes and returns, and
A fails. Slow devices stand for a realistic amount of data.

--control upgrades the host too.
"""

import os
import time

from local_pool import MIB, LocalPool, create_block, reconnect_nbd, run_script
from request_probe import STALL_BOUND_SECONDS, describe_status, run_request, write_range


def main(is_control):
    with LocalPool(
        "pool.group_count=1", program=os.environ["FLOWDISK_D64D0FD"], server_size="512M"
    ) as pool:
        uri = pool.create_attached_disk("vm", "193M")
        nodes = [name for name in pool.get_process_ids() if is_control or name != "host-0"]
        pool.control("stop", *nodes)
        pool.program = "flowdisk"
        pool.control("start", *nodes)
        pool.wait_until_ready()
        handle = reconnect_nbd(uri)
        write_range(handle, 192 * MIB)
        handle.pwrite(create_block("data"), 192 * MIB)
        server_a, server_b = pool.find_holders(create_block("data"))
        pool.control("slow", *pool.servers, "--speed", 0.3)
        pool.control("kill", server_b)
        write_range(handle, 24 * MIB, b"y")
        pool.control("slow", *pool.servers, "--speed", 0.015)
        pool.control("start", server_b)
        time.sleep(3)
        print(describe_status(pool))
        pool.control("kill", server_a)
        start_time = time.monotonic()
        result = run_request(handle, "write", 0, timeout=60)
        stall = time.monotonic() - start_time
        return (
            stall > STALL_BOUND_SECONDS,
            f"expected a write within 10 s, got {result} after {stall:.1f} s",
        )


run_script(main)
