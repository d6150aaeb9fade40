#!/usr/bin/python3
"""An old device image that was refused passes as current at the server's next start (D4, B1).

A snapshot of server-0's device is taken. A client writes, and 23 s pass. server-0 then starts from
the snapshot while server-1 is down, and is refused. Unused disks are purged. It applies the purges
without having joined, and those commits raise its log position. At its next start that is no longer
below the recorded one.

--control purges no disk.
"""

import os
import shutil
import signal
import time

from local_pool import (
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    read_label,
    reconnect_nbd,
    run_script,
)


def main(is_control):
    with LocalPool(servers=2, server_size="64M") as pool:
        names = [f"unused-{index}" for index in range(get_option("--disks", 8))]
        for name in names:
            handle = connect_nbd(pool.create_attached_disk(name, "4M"))
            handle.pwrite(create_block(name), 0)
            handle.shutdown()
            pool.run("disk", "detach", name)
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("old"), 0)
        time.sleep(2)
        process_ids = pool.get_process_ids()
        device, snapshot = pool.get_device_path("server-0"), pool.root / "snapshot"
        os.kill(process_ids["server-0"], signal.SIGSTOP)
        shutil.copyfile(device, snapshot)
        os.kill(process_ids["server-0"], signal.SIGCONT)
        handle.pwrite(create_block("new"), 0)
        time.sleep(20)
        pool.control("stop", "server-1")
        time.sleep(3)
        pool.control("stop", "server-0")
        shutil.copyfile(snapshot, device)
        pool.control("start", "server-0")
        for name in names:
            if not is_control:
                pool.run("disk", "delete", name, "--purge")
            time.sleep(1.2)
        handle = reconnect_nbd(uri)
        labels = [read_label(handle, timeout=2)]
        pool.control("stop", "server-0")
        pool.control("start", "server-0")
        labels.append(read_label(handle, timeout=6))
        pool.control("start", "server-1")
        time.sleep(3)
        pool.run("wait", "--timeout", 12, check=False)
        labels.append(read_label(handle, timeout=3))
        return (
            "old" in labels,
            (
                f"expected no read of 'old', got {labels} after the first start, the second start"
                f" and server-1's return (health: {pool.get_status()['health']})"
            ),
        )


run_script(main)
