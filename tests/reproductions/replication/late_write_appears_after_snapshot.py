#!/usr/bin/python3
"""P2: a write that was never acknowledged takes effect after a snapshot that lacks it.

1. All servers but one stall. A snapshot is requested, and a client's write then reaches only that
   server.
2. All nodes lose power. Neither the snapshot nor the write has been acknowledged.
3. All nodes but that server start, and the operator takes a snapshot. It has the older data.
4. The server starts. The disk must still equal the snapshot, because no client has written since.

No device is rolled back. --control omits the snapshot request of step 1. --released runs
FLOWDISK_278259CF instead of `flowdisk`.
"""

import concurrent.futures
import os
import signal
import sys
import time

from local_pool import (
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
    program = os.environ["FLOWDISK_278259CF"] if "--released" in sys.argv else "flowdisk"
    with LocalPool("pool.group_count=1", program=program, server_size="32M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("old"), 0)
        time.sleep(3)
        process_ids, partner = pool.get_process_ids(), pool.find_holders(create_block("old"))[0]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            for server in set(pool.servers) - {partner}:
                os.kill(process_ids[server], signal.SIGSTOP)
            if not is_control:
                executor.submit(pool.run, "snapshot", "create", "vm@interrupted", check=False)
            time.sleep(0.1)
            start_write(handle, create_block("unacknowledged"), 0)
            poll_requests(handle, 0.05)
            if not handle.aio_in_flight():
                raise SetupError("the write has completed on one server")
            pool.simulate_power_loss(process_ids)
        if (holders := pool.find_holders(create_block("unacknowledged"))) != [partner]:
            raise SetupError(f"expected the write on {partner} only, got {holders}")
        pool.control("start", *(set(process_ids) - {partner}))
        handle = reconnect_nbd(uri)
        time.sleep(8)
        pool.run("snapshot", "create", "vm@backup")
        pool.run("disk", "create", "clone", "--from", "vm@backup")
        snapshot_label = read_label(connect_nbd(pool.attach_disk("clone")))
        pool.control("start", partner)
        pool.wait_until_ready()
        disk_label = read_label(handle)
        return (
            disk_label != snapshot_label,
            f"expected the snapshot's {snapshot_label!r} in the disk, got {disk_label!r}",
        )


run_script(main)
