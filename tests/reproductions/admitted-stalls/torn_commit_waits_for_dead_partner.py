#!/usr/bin/python3
"""After a power loss that tears an unacknowledged write and ends its partner, that block's I/O
waits (B3).

A write reaches only B when the pool crashes, and its second half is not on the device. A does not
start again. B has the acknowledged version intact, and two servers are up.

--control does not tear the write.
"""

import time

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    find_block,
    find_unsealed_commit,
    poll_requests,
    read_sync_mark,
    reconnect_nbd,
    run_script,
    start_write,
    tear_block,
)
from request_probe import TIMEOUT_SECONDS, describe_status, run_request


def main(is_control):
    with LocalPool("pool.group_count=12", server_size="64M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("old") + create_block("neighbor"), 0)
        time.sleep(3)
        server_a, server_b = pool.find_holders(create_block("old"))
        process_ids = pool.get_process_ids()
        sync_mark = read_sync_mark(pool.get_device_path(server_b))
        pool.control("pause", server_a)
        start_write(handle, create_block("new"), 0)
        poll_requests(handle, 0.01)
        pool.crash_nodes(process_ids)
        path = pool.get_device_path(server_b)
        commit, offset = find_unsealed_commit(path), find_block(path, create_block("new"))
        if not commit or not commit[0] < offset < commit[1]:
            raise SetupError(f"the write is not in an unsealed last commit of {server_b}")
        if not is_control:
            tear_block(path, offset, sync_mark)
        pool.control("start", *(name for name in process_ids if name != server_a))
        handle = reconnect_nbd(uri)
        print("read of the next block:", run_request(handle, "read", BLOCK_BYTES))
        results = {
            "read": run_request(handle, "read", 0),
            "write": run_request(handle, "write", 0, timeout=12),
        }
        print(describe_status(pool))
        pool.control("start", server_a)
        print(f"read after the start of {server_a}:", run_request(handle, "read", 0))
        return (
            set(results.values()) != {"ok"},
            (
                f"expected a read ({TIMEOUT_SECONDS} s) and a write (12 s) of the block to"
                f" complete, got {results}"
            ),
        )


run_script(main)
