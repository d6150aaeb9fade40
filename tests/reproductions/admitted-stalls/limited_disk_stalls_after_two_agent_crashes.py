#!/usr/bin/python3
"""A limited disk repeats its wait of 5 s at each start of its agent, although it has served nothing
since (B3).

A disk with a limit of 100 has read 4 MiB. Its agent crashes, and again 4.5 s after its start. Each
start follows after 1 s, as with the systemd unit. --crashes sets their number (2).

--control has one crash.
"""

import time

from local_pool import MIB, LocalPool, connect_nbd, get_option, reconnect_nbd, run_script
from request_probe import STALL_BOUND_SECONDS, run_request


def main(is_control):
    crash_count = 1 if is_control else get_option("--crashes", 2)
    with LocalPool("pool.group_count=48", server_size="64M") as pool:
        pool.run("disk", "create", "vm", "--size=16M", "--limit=100")
        uri = pool.attach_disk("vm")
        connect_nbd(uri).pread(4 * MIB, 0)
        start_time, down_seconds = time.monotonic(), 0
        for index in range(crash_count):
            crash_time = time.monotonic()
            pool.control("kill", "host-0")
            time.sleep(1)
            pool.control("start", "host-0")
            restart_time = time.monotonic()
            down_seconds += restart_time - crash_time
            handle = reconnect_nbd(uri)
            timeout = 30 if index == crash_count - 1 else restart_time + 4.5 - time.monotonic()
            if run_request(handle, "read", 0, timeout=timeout) == "ok":
                break
        stall = time.monotonic() - start_time
        return (
            stall > STALL_BOUND_SECONDS,
            (
                f"expected a stall of at most 10 s, got {stall:.1f} s, with the agent down for"
                f" {down_seconds:.1f} s"
            ),
        )


run_script(main)
