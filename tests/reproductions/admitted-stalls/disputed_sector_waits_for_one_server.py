#!/usr/bin/python3
"""A disputed sector, and then its whole group, wait for one failed server of four (B3, A7).

A write reaches only B when the pool crashes. B starts late, and the host reads the sector from A. A
fails before a second copy is complete, and B returns: reads of the sector wait.

--variant group then lets B fail and A return. All I/O of the group waits, also that of another
disk.
--variant write sends a read of 128 KiB around the sector, as a guest's read-ahead does. The same
connection then writes and reads an undisputed block of that range, and writes the disputed one.
--variant window has 512 KiB of writes in flight. A connection reads 2 MiB around them, as a backup
does. Another one then reads another sector, and writes the disputed ones.
--control leaves the write in flight out.
"""

import os
import signal
import time

from local_pool import (
    MIB,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    read_label,
    reconnect_nbd,
    run_script,
    start_write,
)
from request_probe import TIMEOUT_SECONDS, describe_status, run_request, write_range


def check_requests_beside_read(handle, offset):
    run_request(handle, "read", offset, 128 << 10, timeout=3)
    other_offset = offset + (64 << 10)
    results = {
        "write of another block": run_request(handle, "write", other_offset),
        "read of that block": run_request(handle, "read", other_offset),
        "write of the disputed block": run_request(handle, "write", offset),
    }
    return (
        set(results.values()) != {"ok"},
        f"expected each request to complete within {TIMEOUT_SECONDS} s, got {results}",
    )


def check_requests_behind_read(uri, handle, offset):
    reader = connect_nbd(uri)
    # The disk's window shrinks to its minimum during this wait.
    print("read of the disputed blocks:", run_request(reader, "read", offset, 2 * MIB, timeout=15))
    results = {
        "read of another block": run_request(handle, "read", 0),
        "write of the disputed blocks": run_request(handle, "write", offset, MIB // 2),
    }
    return (
        set(results.values()) != {"ok"},
        f"expected each request to complete within {TIMEOUT_SECONDS} s, got {results}",
    )


def main(is_control):
    variant = get_option("--variant", "sector")
    with LocalPool("pool.group_count=1", servers=4, server_size="256M") as pool:
        uri = pool.create_attached_disk("vm", "66M")
        other_uri = pool.create_attached_disk("other", "4M")
        handle = connect_nbd(uri)
        offset = 64 * MIB
        write_range(handle, offset)
        handle.pwrite(create_block("old"), offset)
        # Makes the watermark above "old" durable, so that the next session does not rewrite that
        # sector.
        handle.pwrite(create_block("other"), 0)
        time.sleep(2)
        server_a, server_b = pool.find_holders(create_block("old"))
        # Stands for the duration of a rebuild with a realistic amount of data.
        pool.control("slow", *pool.servers, "--speed", 0.03)
        process_ids = pool.get_process_ids()
        if variant == "window":
            # Only a busy disk sends the whole write at once.
            pool.control("slow", server_a, server_b, "--speed", 1)
            write_range(handle, 16 * MIB)
        os.kill(process_ids[server_a], signal.SIGSTOP)
        if not is_control:
            block_count = 128 if variant == "window" else 1
            start_write(handle, create_block("unacknowledged") * block_count, offset)
            poll_requests(handle, 0.4)
        pool.crash_nodes(process_ids)
        if not is_control and pool.find_holders(create_block("unacknowledged")) != [server_b]:
            raise SetupError(f"the write did not reach {server_b} alone")
        pool.control("start", *(name for name in process_ids if name != server_b))
        handle = reconnect_nbd(uri)
        if (label := read_label(handle, offset, 40)) != "old":
            raise SetupError(f"the first read returned '{label}'")
        handle.pwrite(create_block("later"), 0)
        pool.control("kill", server_a)
        pool.control("slow", *pool.servers, "--speed", 1)
        pool.control("start", server_b)
        print("read of another sector:", run_request(handle, "read", 0))
        if variant == "window":
            return check_requests_behind_read(uri, handle, offset)
        if variant == "write":
            return check_requests_beside_read(handle, offset)
        if variant == "sector":
            failed_server, subject = server_a, "the sector"
        else:
            time.sleep(8)
            pool.control("kill", server_b)
            pool.control("start", server_a)
            failed_server, subject, handle, offset = (
                server_b,
                "another disk",
                reconnect_nbd(other_uri),
                0,
            )
        result = read_label(handle, offset, TIMEOUT_SECONDS)
        print(describe_status(pool))
        pool.control("start", failed_server)
        print(f"read after the start of {failed_server}:", run_request(handle, "read", offset))
        return (
            result not in ("old", "zeros"),
            (
                f"expected a read of {subject} within {TIMEOUT_SECONDS} s with 3 of 4 servers up,"
                f" got {result}"
            ),
        )


run_script(main)
