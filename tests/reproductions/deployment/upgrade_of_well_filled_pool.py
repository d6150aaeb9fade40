#!/usr/bin/python3
"""The rolling upgrade of a 6332a21 pool that is 74% full fails overwrites with ENOSPC (U1, B3).

Each restart starts a rebuild onto the other servers. For 10 s after its own return, an upgraded
server drops no leftover copy even when it is full. The agents, which are upgraded last, then refuse
every write. No new data is written.
--control fills the pool to 40%. --same-release, a second control, restarts the nodes with
6332a21."""

import os
import random
import shutil
import sys
import threading
import time

from deployed_cluster import NbdConnection, log_message, run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    socket_path = pool.create_attached_disk("data", size="1G")
    chunk_count = (
        int((0.4 if is_control else 0.74) * pool.run_json("status")["capacity_bytes"] / 2 / 1.02)
        >> 20
    )
    connection = NbdConnection(socket_path, 60)
    for index in range(chunk_count):
        connection.execute_request(connection.WRITE, index << 20, 1 << 20, os.urandom(1 << 20))
    outcomes, stop_event = [], threading.Event()

    def overwrite_blocks():
        while not stop_event.wait(0.02):
            try:
                connection.execute_request(
                    connection.WRITE,
                    random.randrange(chunk_count << 7) << 13,
                    8192,
                    bytes([1]) * 8192,
                )
                outcomes.append("")
            except OSError as error:
                outcomes.append(str(error))

    threading.Thread(target=overwrite_blocks, daemon=True).start()
    if "--same-release" not in sys.argv:
        pool.program = shutil.which("flowdisk")
    for name in pool.list_names("etcd", "managers", "servers"):
        pool.wait_until_ready()
        pool.restart_node(name)
        time.sleep(5)
        shares = [
            round(entry["used_bytes"] / max(1, entry["capacity_bytes"]), 2)
            for entry in pool.run_json("server", "list")
        ]
        log_message(f"after {name}: the servers' used shares are {shares}")
    stop_event.set()
    errors = list(filter(None, outcomes))
    return (
        bool(errors),
        f"expected no failed overwrite, got {len(errors)} of {len(outcomes)} {sorted(set(errors))}",
    )


run_script(
    run_scenario,
    server_size="96M",
    program=os.environ["FLOWDISK_6332A21"],
    pool_settings={"group_count": 480},
)
