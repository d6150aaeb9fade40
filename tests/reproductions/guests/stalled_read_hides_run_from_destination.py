#!/usr/bin/python3
"""A sector returns to an older value on a migration's destination (B2, C18, D12).

One ring has a read, write 1, other writes and write 2. One group is unavailable, so the read
stalls, and the two writes overtake it as a run. Write 2 takes effect, and its reply waits for
write 1. The source's agent then crashes, and the VM migrates without it. Only the inflight region,
which does not migrate, had the read behind the writes. The destination takes both writes for
unstarted, and repeats write 1 with its own data.

--control leaves the read out. --without-crash lets the source's agent answer the stop.
"""

import itertools
import os
import struct
import sys
import time

from local_pool import (
    BLOCK_BYTES,
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    read_label,
    run_script,
    wait_until,
)
from vhost_front_end import DATA_OFFSET, QUEUE_SIZE, FrontEnd

STRIPE_COUNT = 64
OTHER_WRITE_COUNT = 16
FAILED_SERVERS = ["server-0", "server-1"]
GET_VRING_BASE, SET_INFLIGHT_FD = 11, 32


def find_boundary(pool, uri):
    """Returns the offset of a stripe on `FAILED_SERVERS` whose predecessor is available."""
    handle = connect_nbd(uri)
    blocks = [create_block(f"stripe {index}") for index in range(STRIPE_COUNT)]
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * STRIPE_BYTES)
    handle.shutdown()
    holders = [set(pool.find_holders(block)) for block in blocks]
    return STRIPE_BYTES * next(
        index
        for index in range(1, STRIPE_COUNT)
        if holders[index] == set(FAILED_SERVERS) and holders[index - 1] != holders[index]
    )


def start_guest(path, image=b""):
    """Like QEMU, each host's front end has an inflight region of its own."""
    guest = FrontEnd(path)
    region = os.memfd_create("inflight")
    os.ftruncate(region, BLOCK_BYTES)
    description = struct.pack("<QQHH4x", BLOCK_BYTES, 0, 1, QUEUE_SIZE)
    guest.send_message(SET_INFLIGHT_FD, description, [region])
    guest.start_queue(image)
    return guest


def add_write(guest, offset, label, block_count):
    address = DATA_OFFSET + guest.request_count * STRIPE_BYTES
    data = create_block(label) * block_count
    guest.memory[address : address + len(data)] = data
    guest.add_request(offset, len(data), address, is_write=True)


def run_test(is_control):
    with LocalPool(servers=4, hosts=2, server_size="64M") as pool:
        pool.run("disk", "create", "vm", "--size=1G")
        boundary = find_boundary(pool, pool.attach_disk("vm"))
        pool.run("disk", "set-policy", "vm", "--reservation=40", "--limit=40")
        source = start_guest(pool.attach_disk("vm", "host-0", "--protocol=vhost-user"))
        uri = pool.attach_disk("vm", "host-1", "--migrate")
        path = pool.attach_disk("vm", "host-1", "--migrate", "--protocol=vhost-user")
        process_ids = pool.get_process_ids()
        pool.crash_nodes({name: process_ids[name] for name in FAILED_SERVERS})
        time.sleep(5)

        offset = boundary - BLOCK_BYTES
        if not is_control:
            source.add_request(offset, 2 * BLOCK_BYTES, DATA_OFFSET)
        add_write(source, offset, "1", 2)
        for _ in range(OTHER_WRITE_COUNT):
            add_write(source, boundary + BLOCK_BYTES, "other", 15)
        add_write(source, offset, "2", 1)
        source.submit_requests()
        wait_until(lambda: pool.find_holders(create_block("2")), "write 2 takes effect")
        time.sleep(1)

        if "--without-crash" not in sys.argv:
            pool.control("kill", "host-0")
        source.send_message(GET_VRING_BASE, struct.pack("<II", 0, 0))
        if not source.socket.recv(64):
            raise ConnectionError("the connection closed without a reply to GET_VRING_BASE")
        pool.control("start", *FAILED_SERVERS)
        reader = connect_nbd(uri)
        labels = [read_label(reader, offset, 60)]
        destination = start_guest(path, source.memory[:])
        deadline = time.monotonic() + 60
        while destination.get_completion_count() < source.request_count:
            if time.monotonic() > deadline:
                raise TimeoutError("the destination's requests are incomplete after 60 s")
            labels.append(read_label(reader, offset))
        labels.append(read_label(reader, offset))
    values = [label for label, _ in itertools.groupby(labels)]
    return len(values) > len(set(values)), (
        f"expected no value to return after another, got the reads {', '.join(values)}"
    )


run_script(run_test)
