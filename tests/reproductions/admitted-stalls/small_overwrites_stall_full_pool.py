#!/usr/bin/python3
"""Overwrites of 512 B wait without bound in a full pool, with no fault (B3, S3).

The pool is filled until ENOSPC, and every sector is then overwritten once. Each extent adds 168
bytes, and the store's reserve covers only 11%. The default has 2 servers and `rebuild_reserve =
false`.
--servers 16 keeps the default reserve, and is slower. --servers 3 keeps it too, and kills one
server afterwards: the reserve no longer holds the rebuild, and a second pass of overwrites waits
(S2).

--control overwrites in blocks of 4 KiB.
"""

from local_pool import MIB, LocalPool, connect_nbd, get_option, run_script
from request_probe import (
    TIMEOUT_SECONDS,
    describe_status,
    fill_pool,
    overwrite_range,
    run_request,
    run_requests,
    write_range,
)


def main(is_control):
    server_count = get_option("--servers", 2)
    settings = ["pool.rebuild_reserve=false"] if server_count == 2 else []
    with LocalPool(*settings, servers=server_count, server_size="48M", server_iops=0) as pool:
        other = connect_nbd(pool.create_attached_disk("other", "1M"))
        write_range(other, MIB)
        _, handle, byte_count = fill_pool(pool)
        length = 4096 if is_control else 512
        offset, results = overwrite_range(handle, byte_count, length, depth=64)
        if server_count == 3 and offset is None:
            print("before the failure:", describe_status(pool))
            pool.control("kill", "server-0")
            offset, results = overwrite_range(handle, byte_count, length, depth=64)
        print(describe_status(pool))
        if offset is None:
            return False, f"expected all overwrites to complete, got {byte_count} bytes overwritten"
        print(
            "overwrites of another disk:",
            run_requests(other, "write", range(0, MIB, 65536), timeout=12),
        )
        print("trim of the first 4 MiB:", run_request(handle, "trim", 0, 4 * MIB, 12))
        print("overwrite after it:", run_request(handle, "write", offset, 512, 12))
        return (
            True,
            (
                f"expected overwrites within {TIMEOUT_SECONDS} s, got {results} at byte {offset} of"
                f" {byte_count}"
            ),
        )


run_script(main)
