#!/usr/bin/python3
"""A restarted host reads before the manager has returned its replay log (STALE-27; B1, D4, D22).

The agent cannot save its state file. A client writes one block while etcd is down, and all servers
crash. Once etcd is back, the manager stores the write at risk. The host loses power 8 s later, and
starts while the manager is down. One server returns with an image from before the write, and its
partner stays down.
--control keeps the manager running.
"""

import shutil
import time

from local_pool import LocalPool, connect_nbd, create_block, read_label, reconnect_nbd, run_script

POWER_LOSS_DELAY_SECONDS = 8


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=0, server_size="32M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("old"), 0)
        restarted, absent = pool.find_holders(create_block("old"))
        time.sleep(3)
        temporary_path = pool.directory / "state/host-0/host.state.new"
        temporary_path.unlink(missing_ok=True)
        temporary_path.mkdir()
        pool.control("kill", "etcd-0")
        process_ids, image_path = pool.get_process_ids(), pool.root / "image"
        pool.control("pause", restarted)
        shutil.copyfile(pool.get_device_path(restarted), image_path)
        pool.control("resume", restarted)
        handle.pwrite(create_block("new"), 0)
        pool.crash_nodes({name: process_ids[name] for name in pool.servers})
        pool.control("start", "etcd-0")
        time.sleep(POWER_LOSS_DELAY_SECONDS)
        pool.simulate_power_loss({"host-0": process_ids["host-0"]})
        if not is_control:
            pool.control("kill", "manager-0")
        temporary_path.rmdir()
        shutil.copyfile(image_path, pool.get_device_path(restarted))
        pool.control("start", "host-0", *(set(pool.servers) - {absent}))
        handle = reconnect_nbd(uri)
        if (label := read_label(handle, timeout=15)) == "timeout":
            print(f"the read waits for {absent}")
            pool.control("start", absent)
            label = read_label(handle, timeout=30)
        return label != "new", f"expected 'new', got '{label}'"


run_script(main)
