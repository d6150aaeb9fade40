#!/usr/bin/python3
"""D1, D2: a power loss without a rollback loses no write if one server returns late.

In each round, the servers and the host lose power while a client has writes in flight, at random
during the leave of a server. One server starts late, before or after the host. Each block must
have its acknowledged data or that of the write in flight, and must not change after a read.
A snapshot that is taken without the late server must have the same contents. --control lets all
servers start at once.
"""

import collections
import os
import random
import signal
import time

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    create_block,
    get_option,
    read_labels,
    reconnect_nbd,
    run_script,
    start_write,
)

OFFSETS = [index * 4 * BLOCK_BYTES for index in range(512)]
QUEUE_DEPTH = 64


def write_until_power_loss(pool, handle, generator, allowed_labels, prefix):
    """Updates `allowed_labels`, which has a set for each offset. Returns the number of writes."""
    process_ids, pending, write_count = pool.get_process_ids(), {}, 0
    deadline = time.monotonic() + generator.uniform(1, 2)
    leave_time = deadline - generator.choice([-1, -1, 0.1, 0.3, 0.6])
    while time.monotonic() < deadline:
        if time.monotonic() > leave_time:
            os.kill(process_ids[generator.choice(pool.servers)], signal.SIGTERM)
            leave_time = deadline + 1
        for offset, (cookie, label) in list(pending.items()):
            if handle.aio_command_completed(cookie):
                allowed_labels[offset] = {label}
                del pending[offset]
        while len(pending) < QUEUE_DEPTH:
            if (offset := generator.choice(OFFSETS)) not in pending:
                write_count += 1
                label = f"{prefix}-{write_count}"
                allowed_labels[offset].add(label)
                pending[offset] = (start_write(handle, create_block(label), offset), label)
        handle.poll(1)
    running_ids = {
        name: process_id
        for name, process_id in process_ids.items()
        if name.startswith(("host", "server")) and os.path.exists(f"/proc/{process_id}")
    }
    pool.simulate_power_loss(running_ids)
    return write_count


def verify_blocks(handle, allowed_labels, counts):
    labels = read_labels(handle, OFFSETS, 20)
    for offset, label in zip(OFFSETS, labels):
        if label in allowed_labels[offset]:
            allowed_labels[offset] = {label}
            counts["correct reads"] += 1
        else:
            counts["failure: " + (label if "-" not in label else "wrong data")] += 1


def main(is_control):
    generator, counts = random.Random(get_option("--seed", 1)), collections.Counter()
    allowed_labels = {offset: {"zeros"} for offset in OFFSETS}
    with LocalPool("pool.group_count=24", servers=4, server_iops=4000) as pool:
        uri = pool.create_attached_disk("disk", "8M")
        handle = reconnect_nbd(uri)
        for index in range(get_option("--rounds", 8)):
            counts["writes"] += write_until_power_loss(
                pool, handle, generator, allowed_labels, index
            )
            late_server, is_host_first = generator.choice(pool.servers), index % 2 == 0
            pool.control("start", *(set(pool.servers) - {late_server}))
            if is_control:
                pool.control("start", late_server)
            time.sleep(4)
            is_available = pool.get_status()["unavailable_groups"] == 0
            if is_host_first:
                pool.control("start", "host-0")
                handle = reconnect_nbd(uri)
                if is_available:
                    verify_blocks(handle, allowed_labels, counts)
                    pool.run("snapshot", "create", "disk@backup")
            if not is_control:
                pool.control("start", late_server)
            pool.wait_for_rebuild(len(pool.servers), 90)
            if not is_host_first:
                pool.control("start", "host-0")
                handle = reconnect_nbd(uri)
            elif is_available:
                pool.run("disk", "create", "clone", "--from", "disk@backup")
                clone_handle = reconnect_nbd(pool.attach_disk("clone"))
                verify_blocks(clone_handle, allowed_labels, counts)
                clone_handle.shutdown()
                pool.run("disk", "detach", "clone")
                pool.run("disk", "delete", "clone", "--purge")
                pool.run("snapshot", "delete", "disk@backup")
            verify_blocks(handle, allowed_labels, counts)
            print(index, is_available, dict(counts), pool.get_status()["problems"], flush=True)
        print(pool.run("event", "list", "--type", "disk_changed").stdout)
    has_bug = any(name.startswith("failure") for name in counts)
    return has_bug, f"expected no failure, got {dict(counts)}"


run_script(main)
