#!/usr/bin/python3
"""D2, N6: the lost markers of a replay end, also if the other copies have erased those writes.

1. Clients write to four disks, and server-0 goes on leave at once. Its substitutes store markers.
2. Each disk gets a snapshot and a clone, or is overwritten or trimmed, and loses the snapshot.
3. server-0 is drained while it is down, and removed. --variant return starts it instead.

The script expects correct reads without each server in turn, health "ok", and no event about lost
or changed data. --power-loss first restarts the pool without server-0, which sets
`needs_tombstones`. --control waits 3 s before the leave, so that nothing is replayed.
"""

import os
import signal
import sys
import time

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    read_labels,
    run_script,
    start_write,
)

OFFSETS = [index * 4 * BLOCK_BYTES for index in range(512)]


def write_blocks(handles, label):
    for handle in handles:
        for offset in OFFSETS:
            start_write(handle, create_block(label), offset)
    while any(handle.aio_in_flight() for handle in handles):
        for handle in handles:
            poll_requests(handle, 0.002)


def main(is_control):
    failures = []
    with LocalPool("pool.group_count=24", servers=4, server_iops=20000) as pool:
        names = ("overwritten", "trimmed", "cloned", "purged")
        handles = {name: connect_nbd(pool.create_attached_disk(name, "8M")) for name in names}
        process_id = pool.get_process_ids()["server-0"]
        write_blocks(handles.values(), "first")
        time.sleep(3 * is_control)
        os.kill(process_id, signal.SIGTERM)
        time.sleep(1)
        for name in names:
            pool.run("snapshot", "create", f"{name}@backup")
        pool.run("disk", "create", "clone", "--from", "cloned@backup")
        handles["clone"] = connect_nbd(pool.attach_disk("clone"))
        write_blocks([handles[name] for name in ("overwritten", "cloned", "purged")], "second")
        handles["trimmed"].zero(OFFSETS[-1] + BLOCK_BYTES, 0)
        for name in names:
            pool.run("snapshot", "delete", f"{name}@backup")
        handles.pop("purged").shutdown()
        pool.run("disk", "detach", "purged")
        pool.run("disk", "delete", "purged", "--purge")
        time.sleep(4)
        servers = pool.servers[1:]
        if "--power-loss" in sys.argv:
            process_ids = pool.get_process_ids()
            pool.crash_nodes({server: process_ids[server] for server in servers})
            pool.control("start", *servers)
            time.sleep(4)
        if get_option("--variant", "remove") == "return":
            pool.control("start", "server-0")
            pool.wait_for_rebuild(4)
        else:
            pool.run("server", "drain", "server-0")
            time.sleep(3)
            pool.wait_for_rebuild(3)
            time.sleep(8)
            print(pool.get_status()["problems"])
            failures += pool.run("server", "remove", "server-0", check=False).stderr.splitlines()
        time.sleep(8)
        failures += pool.get_status()["problems"]
        expected = dict(overwritten="second", trimmed="zeros", cloned="second", clone="first")
        for server in servers:
            pool.control("stop", server)
            for name, handle in handles.items():
                if (labels := set(read_labels(handle, OFFSETS, 10))) != {expected[name]}:
                    failures.append(f"{name} has {labels} without {server}")
            pool.control("start", server)
            pool.wait_until_ready()
        for event_type in ("disk_changed", "data_unreadable"):
            failures += pool.run("event", "list", "--type", event_type).stdout.splitlines()[1:]
    return bool(failures), f"expected no failure, got {failures}"


run_script(main)
