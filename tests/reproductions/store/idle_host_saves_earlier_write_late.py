#!/usr/bin/python3
"""An idle host notices late that the servers of an earlier write are silent (STALE-24; B1, D4).

While etcd is down, a client writes one block, and then another on two other servers. Both servers
of the first block freeze, and the pool loses power `--delay` seconds later. One of them returns
with an image from before the write, and the other stays down.
--control writes the blocks in the opposite order. --idle SECONDS waits before the freeze, after
which only the servers' unrecorded positions make the host watch them.
"""

import os
import shutil
import signal
import time

from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    read_label,
    reconnect_nbd,
    run_script,
)

STRIPE_COUNT = 8


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(servers=12, server_iops=0, server_size="32M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        for index in range(STRIPE_COUNT):
            handle.pwrite(create_block(f"old{index}"), index * STRIPE_BYTES)
        restarted, absent = pool.find_holders(create_block("old0"))
        other_index = next(
            index
            for index in range(1, STRIPE_COUNT)
            if not {restarted, absent} & set(pool.find_holders(create_block(f"old{index}")))
        )
        time.sleep(3)
        pool.control("kill", "etcd-0")
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        pool.control("pause", restarted)
        shutil.copyfile(pool.get_device_path(restarted), image_path)
        pool.control("resume", restarted)
        for index in (other_index, 0) if is_control else (0, other_index):
            handle.pwrite(create_block("new"), index * STRIPE_BYTES)
        time.sleep(get_option("--idle", 0.0))
        for server in restarted, absent:
            os.kill(process_ids[server], signal.SIGSTOP)
        time.sleep(get_option("--delay", 1.5))
        pool.simulate_power_loss(process_ids)
        shutil.copyfile(image_path, pool.get_device_path(restarted))
        pool.control("start", "etcd-0", *(set(process_ids) - {absent}))
        handle = reconnect_nbd(uri)
        if (label := read_label(handle, timeout=15)) == "timeout":
            print(f"the read waits for {absent}")
            pool.control("start", absent)
            label = read_label(handle, timeout=30)
        return label != "new", f"expected 'new', got '{label}'"


run_script(main)
