#!/usr/bin/python3
"""Nothing saves the replay log of a killed agent (STALE-25; B1, D4).

While etcd is down, a client writes one block. The agent and all servers are then killed. The host
and its socket holder keep running for 5 s, and then lose power. One server returns with an image
from before the write, and its partner stays down.
--control starts the agent again before those 5 s.
--variant frozen suspends the agent instead of killing it (STALE-26).
"""

import os
import shutil
import signal
import time

import psutil
from local_pool import (
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    read_label,
    reconnect_nbd,
    run_script,
)

POWER_LOSS_DELAY_SECONDS = 5


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=0, server_size="32M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("old"), 0)
        restarted, absent = pool.find_holders(create_block("old"))
        time.sleep(3)
        pool.control("kill", "etcd-0")
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        holders = psutil.Process(process_ids["host-0"]).children()
        pool.control("pause", restarted)
        shutil.copyfile(pool.get_device_path(restarted), image_path)
        pool.control("resume", restarted)
        handle.pwrite(create_block("new"), 0)
        is_frozen = get_option("--variant", "killed") == "frozen"
        os.kill(process_ids["host-0"], signal.SIGSTOP)
        victims = pool.servers if is_frozen else ["host-0", *pool.servers]
        pool.crash_nodes({name: process_ids[name] for name in victims})
        if is_control:
            pool.control("resume" if is_frozen else "start", "host-0")
        time.sleep(POWER_LOSS_DELAY_SECONDS)
        if is_control or is_frozen:
            pool.simulate_power_loss({"host-0": pool.get_process_ids()["host-0"]})
        else:
            for holder in holders:
                holder.kill()
            pool.erase_host_memory({"host-0": process_ids["host-0"]})
        shutil.copyfile(image_path, pool.get_device_path(restarted))
        pool.control("start", "etcd-0", "host-0", *(set(pool.servers) - {absent}))
        handle = reconnect_nbd(uri)
        if (label := read_label(handle, timeout=15)) == "timeout":
            print(f"the read waits for {absent}")
            pool.control("start", absent)
            label = read_label(handle, timeout=30)
        return label != "new", f"expected 'new', got '{label}'"


run_script(main)
