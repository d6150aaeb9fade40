#!/usr/bin/python3
"""The documented rolling restart fails writes with ENOSPC in a pool below its data limit (O18, B3).

Three servers of the current release are USED_SHARE full, and the limit is 63%. A client adds 80 KiB
of new data per second. When a server returns, the others move home groups onto it until it is above
that limit. --control restarts no server."""

import itertools
import os
import threading
import time

from deployed_cluster import NbdConnection, log_message, run_script

USED_SHARE = float(os.environ.get("USED_SHARE", 0.58))


def run_scenario(pool, is_control):
    pool.start_pool()
    connection = NbdConnection(pool.create_attached_disk("data", size="1G"), 60)
    capacity_bytes = pool.run_json("status")["capacity_bytes"]
    chunk_count = int(USED_SHARE * capacity_bytes / 2 / 1.02) >> 20
    for index in range(chunk_count):
        connection.execute_request(connection.WRITE, index << 20, 1 << 20, os.urandom(1 << 20))
    outcomes, stop_event = [], threading.Event()

    def write_new_blocks():
        for offset in itertools.count(chunk_count << 20, 4096):
            if stop_event.wait(0.05):
                return
            try:
                connection.execute_request(connection.WRITE, offset, 4096, bytes([1]) * 4096)
                outcomes.append("")
            except OSError as error:
                outcomes.append(str(error))

    threading.Thread(target=write_new_blocks, daemon=True).start()
    for name in pool.list_names("servers"):
        pool.wait_until_ready()
        if not is_control:
            pool.restart_node(name)
        time.sleep(5)
        log_message(f"after {name}: {len(list(filter(None, outcomes)))} failed writes")
    stop_event.set()
    errors = list(filter(None, outcomes))
    final_share = USED_SHARE + 2 * (4096 + 168) * len(outcomes) / capacity_bytes
    return (
        bool(errors),
        (
            f"expected no failed write at {final_share:.0%} of the capacity, got {len(errors)} of "
            f"{len(outcomes)} {sorted(set(errors))}"
        ),
    )


run_script(run_scenario, server_size="192M", pool_settings={"group_count": 480})
