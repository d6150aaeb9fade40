#!/usr/bin/python3
"""While the first server cannot reach etcd, a rollback of any age of another server goes undetected
(D4, B1).

server-0 reaches etcd through a TCP proxy, which is closed; etcd keeps its quorum and health stays
`ok`. Only the lowest up server records the log positions in the map. A snapshot of server-1's
device is taken, a client writes, and 45 s pass. The pool loses power, server-1 returns from the
snapshot, and server-2 starts 12 s late.

--control keeps the proxy open.
"""

import os
import re
import shutil
import signal
import subprocess
import time

from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    read_labels,
    reconnect_nbd,
    run_script,
)

OFFSETS = range(0, 48 * STRIPE_BYTES, STRIPE_BYTES)


def start_etcd_proxy(pool, server):
    """Restarts `server` behind a proxy to etcd. Returns a function that closes the proxy."""
    path = pool.directory / "nodes" / server / "node.toml"
    original = path.read_text()
    address, port = re.search(r'name = "etcd-0"\naddress = "(.*):(\d+)"', original).groups()
    proxy = subprocess.Popen(
        [
            "socat",
            f"TCP-LISTEN:19379,bind={address},fork,reuseaddr,nodelay",
            f"TCP:{address}:{port},nodelay",
        ],
        start_new_session=True,
        stderr=subprocess.DEVNULL,
    )

    def close_proxy():
        if proxy.poll() is None:
            os.killpg(proxy.pid, signal.SIGKILL)
            proxy.wait()

    pool.cleanup_actions.append(close_proxy)
    pool.control("stop", server)
    path.write_text(original.replace(f"{address}:{port}", f"{address}:19379"))
    pool.control("start", server)
    pool.wait_until_ready()
    path.write_text(original)
    return close_proxy


def main(is_control):
    with LocalPool(server_size="64M") as pool:
        close_proxy = start_etcd_proxy(pool, "server-0")
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        for offset in OFFSETS:
            handle.pwrite(create_block("old"), offset)
        time.sleep(2)
        if not is_control:
            close_proxy()
        time.sleep(2)
        process_ids = pool.get_process_ids()
        device, snapshot = pool.get_device_path("server-1"), pool.root / "snapshot"
        os.kill(process_ids["server-1"], signal.SIGSTOP)
        subprocess.run(["cp", "--sparse=always", device, snapshot], check=True)
        os.kill(process_ids["server-1"], signal.SIGCONT)
        for offset in OFFSETS:
            handle.pwrite(create_block("new"), offset)
        handle.shutdown()
        time.sleep(45)
        health = pool.get_status()["health"]
        pool.crash_nodes(process_ids)
        shutil.copyfile(snapshot, device)

        pool.control("start", *(name for name in process_ids if name != "server-2"))
        handle = reconnect_nbd(uri)
        stale_count = read_labels(handle, OFFSETS, 12).count("old")
        pool.control("start", "server-2")
        pool.wait_until_ready()
        pool.control("stop", "server-1")
        lost_count = len(OFFSETS) - read_labels(handle, OFFSETS, 30).count("new")
        return (
            stale_count + lost_count > 0,
            (
                f"expected 0 stale and 0 lost of {len(OFFSETS)} writes that were acknowledged 45 s"
                f" before the power loss, got {stale_count} stale reads and {lost_count} lost"
                f" writes (health before the power loss: {health})"
            ),
        )


run_script(main)
