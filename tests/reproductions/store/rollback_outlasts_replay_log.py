#!/usr/bin/python3
"""A server that starts from an image without its last write serves older data (STALE-19; B1, D4).

All servers crash just after the acknowledgement of a write. One holder starts from an image from
before that write, and the other stays down. The host's machine keeps running.

--variant restart: the agent is stopped and started before the servers are back. The NBD connection
that got the acknowledgement stays open, and reads.
--variant migrate: the disk moves to host-1 in a live migration, and is read there.
--control leaves the agent and the attachment alone.
"""

import shutil
import time

from local_pool import (
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    get_option,
    read_label,
    run_script,
)


def main(is_control):
    variant = None if is_control else get_option("--variant", "restart")
    with LocalPool("pool.group_count=1", server_iops=0, hosts=2) as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "4M"))
        handle.pwrite(create_block("old"), 0)
        time.sleep(3)
        restarted, absent = pool.find_holders(create_block("old"))
        process_ids = pool.get_process_ids()
        image_path = pool.root / "image"
        pool.control("pause", restarted)
        shutil.copyfile(pool.get_device_path(restarted), image_path)
        pool.control("resume", restarted)
        handle.pwrite(create_block("new"), 0)
        pool.crash_nodes({server: process_ids[server] for server in pool.servers})
        if pool.find_holders(create_block("new")) != [restarted, absent]:
            raise SetupError(f"expected the write on {restarted} and {absent}")
        shutil.copyfile(image_path, pool.get_device_path(restarted))
        if variant == "restart":
            pool.control("stop", "host-0")
            pool.control("start", "host-0")
        pool.control("start", *(set(pool.servers) - {absent}))
        if variant == "migrate":
            handle = connect_nbd(pool.attach_disk("vm", "host-1", "--migrate"))
        label = read_label(handle, timeout=20)
        if label == "timeout":
            print(f"the read waits for {absent}")
            pool.control("start", absent)
            label = read_label(handle, timeout=30)
        return label != "new", f"expected 'new', got '{label}'"


run_script(main)
