#!/usr/bin/python3
"""Overwrites wait without bound after the second server loss in a full pool (B3, S3).

Four servers with default settings are filled until ENOSPC. One fails, and the rebuild ends. A
second one fails. Every group has a replica and two servers are up, but the substitutes fill. After
a restart of the host agent, reads of the waiting write's range wait too.

--control leaves the second failure out.
"""

import time

from local_pool import LocalPool, reconnect_nbd, run_script
from request_probe import TIMEOUT_SECONDS, describe_status, fill_pool, overwrite_range, run_request


def main(is_control):
    with LocalPool("pool.group_count=96", servers=4, server_size="64M") as pool:
        uri, handle, byte_count = fill_pool(pool)
        pool.control("kill", "server-0")
        time.sleep(3)
        pool.wait_for_rebuild(servers_up=3)
        if not is_control:
            pool.control("kill", "server-1")
            time.sleep(5)
        offset, results = overwrite_range(handle, byte_count)
        print(describe_status(pool))
        if offset is None:
            return False, f"expected all overwrites to complete, got {byte_count} bytes overwritten"
        pool.control("kill", "host-0")
        pool.control("start", "host-0")
        handle = reconnect_nbd(uri)
        print(
            "after the agent's restart, read of that range:",
            run_request(handle, "read", offset, timeout=15),
        )
        print("read of byte 0:", run_request(handle, "read", 0, timeout=12))
        print("trim of the whole disk:", run_request(handle, "trim", 0, byte_count))
        return (
            True,
            (
                f"expected overwrites within {TIMEOUT_SECONDS} s, got {results} at byte {offset} of"
                f" {byte_count}"
            ),
        )


run_script(main)
