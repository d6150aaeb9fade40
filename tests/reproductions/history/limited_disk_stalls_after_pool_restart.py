#!/usr/bin/python3
"""A limited disk waits for over 10 s after a power loss from which one machine does not return.

All servers and the disk's host are killed. Three of four servers start, and the disk is attached
to another host by force. Its session waits for the eviction of the missing server, and only then
begins the wait for its predecessor's share of the limit. --control gives the disk no limit.
--server late starts the missing server after 4.5 s, before its eviction.
"""
import time

import nbd

from reproduction import connect_nbd, run_reproduction, wait_for_reply


def reproduce(pool, options):
    pool.control_nodes("up", "--servers", 4, "--hosts", 2, "--managers", 1, "--etcd", 1, check=True)
    limit = 0 if options.control else 500
    pool.run_command("disk", "create", "vm", "--size", "16M", "--limit", limit, check=True)
    result = pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True)
    handle = connect_nbd(result.stdout.strip())
    handle.pwrite(b"x" * 4096, 0)
    time.sleep(2)
    servers = [f"server-{index}" for index in range(4)]
    pool.control_nodes("kill", "host-0", *servers, check=True)
    pool.control_nodes("start", *servers[:3], check=True)
    result = pool.run_command("disk", "attach", "vm", "--host", "host-1", "--force", check=True)
    handle = connect_nbd(result.stdout.strip())
    start = time.monotonic()
    cookie = handle.aio_pread(nbd.Buffer(4096), 0)
    if options.server == "late":
        time.sleep(4.5)
        pool.control_nodes("start", servers[3], check=True)
    reply = wait_for_reply(handle, cookie, 30)
    seconds = time.monotonic() - start
    return (
        reply != "ok" or seconds > 10,
        f"expected a read of 4 KiB within 10 s, got {reply} after {seconds:.1f} s",
    )


run_reproduction(__doc__, reproduce, server=["missing", "late"])
