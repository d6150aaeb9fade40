#!/usr/bin/python3
"""One waiting write keeps every later acknowledged write of its disk in doubt.

Two of six servers are down and one write waits for them, while the client writes to the available
stripes. The agent is killed, the servers return, and the agent starts on a pool with two copies of
every group. It rewrites all those acknowledged blocks, and reads wait for that.
--control omits the waiting write.
"""

import time

import nbd
import psutil

from local_pool import (
    BLOCK_BYTES,
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    get_option,
    poll_requests,
    reconnect_nbd,
    run_script,
    start_write,
)

STRIPE_COUNT = 16384


def find_available_stripes(pool, uri):
    """Returns the stripes whose read completes, and one whose read waits."""
    available, waiting = [], []
    for first in range(0, STRIPE_COUNT, 4096):
        handle = reconnect_nbd(uri)
        cookies = {
            stripe: handle.aio_pread(nbd.Buffer(512), stripe * STRIPE_BYTES)
            for stripe in range(first, first + 4096)
        }
        poll_requests(handle, 2)
        for stripe, cookie in cookies.items():
            (available if handle.aio_command_completed(cookie) else waiting).append(stripe)
        # The restart discards the waiting reads.
        pool.control("kill", "host-0")
        pool.control("start", "host-0")
    if not waiting or not available:
        raise SetupError(f"{len(available)} stripes are available and {len(waiting)} wait")
    return available, waiting[0]


def crash_two_servers(pool):
    process_ids = pool.get_process_ids()
    pool.crash_nodes({name: process_ids[name] for name in pool.servers[:2]})
    time.sleep(4)


def main(is_control):
    write_seconds = get_option("--seconds", 45)
    with LocalPool(
        servers=6, server_size="512M", server_iops=get_option("--server-iops", 1500)
    ) as pool:
        uri = pool.create_attached_disk("data", STRIPE_COUNT * STRIPE_BYTES)
        connect_nbd(uri).pwrite(b"x" * 512, 0)
        # A first outage only identifies the stripes of these two servers.
        crash_two_servers(pool)
        available, waiting_stripe = find_available_stripes(pool, uri)
        print(f"{len(available)} of {STRIPE_COUNT} stripes are available", flush=True)
        pool.control("start", *pool.servers[:2])
        pool.wait_until_ready()
        time.sleep(3)
        handle = reconnect_nbd(uri)
        handle.pwrite(b"x" * 512, waiting_stripe * STRIPE_BYTES)
        crash_two_servers(pool)
        data = b"d" * BLOCK_BYTES
        if not is_control:
            start_write(handle, data, waiting_stripe * STRIPE_BYTES)
        buffer = nbd.Buffer.from_bytearray(bytearray(data))
        offsets = [
            stripe * STRIPE_BYTES + part * 2 * BLOCK_BYTES
            for part in range(8)
            for stripe in available
        ]
        start, write_count = time.monotonic(), 0
        while write_count < len(offsets) and time.monotonic() < start + write_seconds:
            if handle.aio_in_flight() < 16:
                handle.aio_pwrite(buffer, offsets[write_count], lambda error: 1)
                write_count += 1
            else:
                handle.poll(100)
        print(f"{write_count} writes in {time.monotonic() - start:.1f} s", flush=True)
        poll_requests(handle, 2)
        if write_count < 1000 or handle.aio_in_flight() != (0 if is_control else 1):
            raise SetupError(f"{handle.aio_in_flight()} of {write_count} writes are incomplete")
        time.sleep(2)
        pool.control("kill", "host-0")
        pool.control("start", *pool.servers[:2])
        pool.wait_for_rebuild(6, 130)
        print("all servers are up, and no group is degraded", flush=True)
        pool.control("start", "host-0")
        handle = reconnect_nbd(uri)
        longest_stall = 0
        psutil.cpu_percent(percpu=True)
        for offset in offsets[:1000]:
            start = time.monotonic()
            result = nbd.Buffer(BLOCK_BYTES)
            cookie = handle.aio_pread(result, offset)
            poll_requests(handle, 80)
            stall = time.monotonic() - start
            longest_stall = max(longest_stall, stall)
            if stall > 1:
                print(f"the read at {offset} took {stall:.1f} s", flush=True)
            if not handle.aio_command_completed(cookie):
                break
            if result.to_bytearray() != data:
                return True, f"expected the written data at {offset}, got other data"
        usage = psutil.cpu_percent(percpu=True)
        print("CPU use:", [usage[core] for core in psutil.Process().cpu_affinity()])
        return (
            longest_stall > 10,
            f"expected stalls of at most 10 s with all servers up, got {longest_stall:.1f} s",
        )


run_script(main)
