#!/usr/bin/python3
"""D4, U1: after a metadata restore, an agent of release 0.3.0 sees a takeover of its disk.

The agent runs FLOWDISK_278259CF, which is release 0.3.0. The servers and the manager are upgraded.

The operator restores the metadata, and a client then reads its disk for 10 s.

The disk must keep its session: a takeover pauses it for 2.2 s, and discards its logged writes.
--control upgrades the agent too.
"""

import os
import time

from catalog_steps import back_up_metadata, restore_metadata
from local_pool import LocalPool, connect_nbd, create_block, read_label, run_script

READ_SECONDS = 10
# Below the wait for a predecessor's read leases.
MAX_LATENCY_SECONDS = 2


def main(is_control):
    with LocalPool(program=os.environ["FLOWDISK_278259CF"]) as pool:
        pool.program = "flowdisk"
        for node in ["manager-0", *pool.servers] + ["host-0"] * is_control:
            pool.control("stop", node)
            pool.control("start", node)
            pool.wait_until_ready()
        handle = connect_nbd(pool.create_attached_disk("disk", "8M"))
        handle.pwrite(create_block("data"), 0)
        back_up_metadata(pool)
        restore_metadata(pool)
        pool.control("start", "manager-0")
        max_latency, end_time = 0, time.monotonic() + READ_SECONDS
        labels = set()
        while (start_time := time.monotonic()) < end_time:
            labels.add(read_label(handle))
            max_latency = max(max_latency, time.monotonic() - start_time)
        attach_epoch = pool.get_json("disk", "show", "disk")["attach_epoch"]
        return max_latency > MAX_LATENCY_SECONDS or labels != {"data"}, (
            f"expected 'data' within {MAX_LATENCY_SECONDS} s, got {labels} within "
            f"{max_latency:.2f} s, and attach epoch {attach_epoch}"
        )


run_script(main)
