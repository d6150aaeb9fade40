#!/usr/bin/python3
"""`server abandon` without --accept-data-loss changes a sector that the running VM has read (B2,
O23).

A write reaches only B, and B and the host crash. The next session reads the old contents from A. A
loses its device before the rebuild ends, B returns, and the operator abandons A. The sector then
has the crashed write's contents, although nobody has written it since the read.

--control starts A again instead of abandoning it.
"""

import time

from local_pool import (
    MIB,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    poll_requests,
    read_label,
    reconnect_nbd,
    run_script,
    start_write,
)


def main(is_control):
    with LocalPool("pool.group_count=1", server_size="256M") as pool:
        uri = pool.create_attached_disk("vm", "65M")
        handle = connect_nbd(uri)
        for index in range(64):
            handle.pwrite(b"x" * MIB, index * MIB)
        offset = 64 * MIB
        handle.pwrite(create_block("old"), offset)
        # Makes the watermark above "old" durable, so that the next session does not rewrite it.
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
        if (first_label := read_label(handle, offset, 40)) != "old":
            raise SetupError(f"the first read returned '{first_label}'")
        handle.pwrite(create_block("later"), 0)
        pool.control("kill", server_a)
        pool.control("slow", *pool.servers, "--speed", 1)
        pool.control("start", server_b)
        print(
            "read during the merge:", read_label(handle, offset, 15), pool.get_status()["problems"]
        )
        if is_control:
            pool.control("start", server_a)
        else:
            result = pool.run("server", "abandon", server_a, check=False)
            print(
                f"server abandon: status {result.returncode}, output"
                f" {result.stdout + result.stderr!r}"
            )
            if result.returncode != 0:
                return False, "expected 'old' or a refusal, got a refusal"
        label = read_label(handle, offset, 40)
        return (
            label != "old",
            f"expected 'old' again after a read of 'old' and no write, got '{label}'",
        )


run_script(main)
