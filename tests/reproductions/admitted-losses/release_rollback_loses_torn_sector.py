#!/usr/bin/python3
"""A rollback to the previous release turns a torn, unacknowledged write into a lost sector (U2,
B1).

A pool of commit d64d0fd runs the new release without `finalize`. A crash tears one write on both
servers. Each then starts once while the other is down, and marks the extent as torn. The operator
returns to d64d0fd, without the documented `flowdisk wait`. That release opens the stores, and
discards the retained versions.

--control keeps the new release.
"""

import os
import signal
import time

from local_pool import (
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    find_block,
    find_unsealed_commit,
    poll_requests,
    read_label,
    read_sync_mark,
    reconnect_nbd,
    run_script,
    start_write,
    tear_block,
)


def main(is_control):
    with LocalPool(program=os.environ["FLOWDISK_D64D0FD"]) as pool:
        nodes = list(pool.get_process_ids())

        def restart_pool(program):
            pool.control("down")
            pool.program = program
            pool.control("start", *nodes)
            pool.wait_until_ready()

        restart_pool("flowdisk")
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        handle.pwrite(create_block("acknowledged"), 0)
        time.sleep(3)
        holders = pool.find_holders(create_block("acknowledged"))
        process_ids = pool.get_process_ids()
        sync_marks = {server: read_sync_mark(pool.get_device_path(server)) for server in holders}
        # The agent is paused before the servers reply, so the client gets no acknowledgment.
        for server in holders:
            os.kill(process_ids[server], signal.SIGSTOP)
        start_write(handle, create_block("torn"), 0)
        poll_requests(handle, 0.04)
        os.kill(process_ids["host-0"], signal.SIGSTOP)
        for server in holders:
            os.kill(process_ids[server], signal.SIGCONT)
        time.sleep(0.015)
        pool.crash_nodes(process_ids)
        for server in holders:
            path = pool.get_device_path(server)
            commit, offset = find_unsealed_commit(path), find_block(path, create_block("torn"))
            if not commit or not commit[0] < offset < commit[1]:
                raise SetupError(f"the write is not in an unsealed last commit of {server}")
            tear_block(path, offset, sync_marks[server])
        for server in holders:
            pool.control(
                "start",
                *(name for name in nodes if name == server or name not in [*holders, "host-0"]),
            )
            time.sleep(6)
            pool.crash_nodes(pool.get_process_ids())

        restart_pool("flowdisk" if is_control else os.environ["FLOWDISK_D64D0FD"])
        first_label = read_label(reconnect_nbd(uri))
        restart_pool("flowdisk")
        final_label = read_label(reconnect_nbd(uri))
        return {first_label, final_label} != {"acknowledged"}, (
            f"expected 'acknowledged', got '{first_label}' after the rollback"
            f" and '{final_label}' after another upgrade"
        )


run_script(main)
