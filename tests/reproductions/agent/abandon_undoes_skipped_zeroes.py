#!/usr/bin/python3
"""`server abandon` without --accept-data-loss undoes an acknowledged write-zeroes (B1, O23).

A write to a hole reaches only B, and B and the host crash. The next session zeroes the range, and
sends nothing because A reports a hole. A is lost before the rebuild ends, B returns, and the
operator abandons A. No server has a tombstone, so the crashed write replaces the zeros.

--control zeroes only 4 KiB, which the agent never skips.
"""

import time

from local_pool import (
    MIB,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    poll_requests,
    reconnect_nbd,
    run_script,
    start_write,
)


def main(is_control):
    with LocalPool("pool.group_count=1", server_size="256M") as pool:
        uri = pool.create_attached_disk("vm", "96M")
        handle = connect_nbd(uri)
        for index in range(64):
            handle.pwrite(b"x" * MIB, index * MIB)
        offset = 64 * MIB
        handle.pwrite(create_block("old"), MIB)
        handle.pwrite(create_block("other"), 0)
        time.sleep(2)
        server_a, server_b = pool.find_holders(create_block("old"))
        # Stands for the duration of a rebuild with a realistic amount of data.
        pool.control("slow", *pool.servers, "--speed", 0.03)
        process_ids = pool.get_process_ids()
        pool.control("pause", server_a)
        start_write(handle, create_block("unacknowledged"), offset)
        poll_requests(handle, 0.4)
        pool.crash_nodes(process_ids)
        if pool.find_holders(create_block("unacknowledged")) != [server_b]:
            raise SetupError(f"the write did not reach {server_b} alone")

        pool.control("start", *(name for name in process_ids if name != server_b))
        handle = reconnect_nbd(uri)
        # The agent skips no hole during its repair of writes in doubt, which this read awaits.
        handle.pread(4096, 0)
        time.sleep(1)
        handle.zero(4096 if is_control else 32 * MIB, offset)
        handle.pwrite(create_block("later"), 0)
        pool.control("kill", server_a)
        pool.control("slow", *pool.servers, "--speed", 1)
        pool.control("start", server_b)
        time.sleep(10)
        result = pool.run("server", "abandon", server_a, check=False)
        if result.returncode != 0:
            return False, f"expected zeros or a refusal, got {result.stderr.strip()}"
        has_old_write = b"unacknowledged" in handle.pread(4096, offset)
        return (
            has_old_write,
            f"expected zeros, got {'the crashed write' if has_old_write else 'zeros'}",
        )


run_script(main)
