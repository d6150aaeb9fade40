#!/usr/bin/python3
"""A crashed host's retained versions limit another host's disk to about 15 writes/s (F1, B5).

server-0 crashes, so the overwrites of host-0's disks reach only server-1. host-0 loses power and
stays down, and server-0 returns. The retained versions keep server-1 at its reserve, so it stores
only each disk's oldest write. The agent repeats each other write after up to 100 ms, also once it
has become the oldest. A disk of host-1 then keeps 1 MiB of writes in flight.

--control starts no overwrites before the power loss.
"""

import random
import time

from local_pool import (
    BLOCK_BYTES,
    MIB,
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    get_option,
    poll_requests,
    run_script,
    start_write,
)

DISK_COUNT = get_option("--disk-count", 16)
DISK_BYTES = 15 * MIB // DISK_COUNT
MEASURED_DISK_BYTES = 2 * MIB
QUEUE_DEPTH = MIB // BLOCK_BYTES
LOAD_SECONDS = 12
MAX_LATENCY_SECONDS = 10


def create_filled_disk(pool, name, host, size_bytes=DISK_BYTES):
    pool.run("disk", "create", name, "--size", size_bytes)
    handle = connect_nbd(pool.attach_disk(name, host))
    for offset in range(0, size_bytes, STRIPE_BYTES):
        handle.pwrite(b"f" * STRIPE_BYTES, offset)
    return handle


def measure_writes(handle):
    """Returns the writes per second, and the highest latency in seconds."""
    start_times, latencies = {}, []
    start_time = time.monotonic()
    while (elapsed := time.monotonic() - start_time) < LOAD_SECONDS or start_times:
        if elapsed > 5 * LOAD_SECONDS:
            latencies.append(time.monotonic() - min(start_times.values()))
            break
        while elapsed < LOAD_SECONDS and len(start_times) < QUEUE_DEPTH:
            offset = random.randrange(0, MEASURED_DISK_BYTES, BLOCK_BYTES)
            start_times[start_write(handle, b"y" * BLOCK_BYTES, offset)] = time.monotonic()
        handle.poll(50)
        while start_times and (cookie := handle.aio_peek_command_completed()):
            handle.aio_command_completed(cookie)
            latencies.append(time.monotonic() - start_times.pop(cookie))
    return len(latencies) / elapsed, max(latencies)


def main(is_control):
    program = get_option("--program", "flowdisk")
    options = {"servers": 2, "hosts": 2, "server_size": "32M"}
    with LocalPool("pool.rebuild_reserve=false", program=program, **options) as pool:
        handles = [create_filled_disk(pool, f"vm-{index}", "host-0") for index in range(DISK_COUNT)]
        measured_handle = create_filled_disk(pool, "measured", "host-1", MEASURED_DISK_BYTES)
        time.sleep(2)
        process_ids = pool.get_process_ids()
        pool.control("kill", "server-0")
        for handle in [] if is_control else handles:
            for offset in range(0, DISK_BYTES, STRIPE_BYTES):
                start_write(handle, b"x" * STRIPE_BYTES, offset)
        for handle in 5 * handles:
            poll_requests(handle, 0.004)
        time.sleep(1)
        pool.simulate_power_loss({"host-0": process_ids["host-0"]})
        device = pool.get_device_path("server-1").read_bytes()
        print("in doubt, KiB:", 4 * device.count(b"x" * BLOCK_BYTES))
        pool.control("start", "server-0")
        pool.wait_for_rebuild(servers_up=2)
        rate, latency = measure_writes(measured_handle)
        print(pool.run("status").stdout)
        return latency > MAX_LATENCY_SECONDS, (
            f"expected a latency of at most {MAX_LATENCY_SECONDS} s at depth {QUEUE_DEPTH}, "
            f"got {latency:.2f} s at {rate:.0f} writes/s"
        )


run_script(main)
