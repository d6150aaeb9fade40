#!/usr/bin/python3
"""A host writes after `disk detach --force` has succeeded, if its rack is cut off (MOVE-24; X4).

host-0, server-0 and server-1 reach each other, and no other node. The other three servers evict
those two. The command asks only the servers that are up, so it succeeds, while the two evicted
servers keep acknowledging the writes to their common groups.

--control leaves server-1 connected.
"""
import itertools
import time

import nbd

from fault_injector import FaultInjector
from reproduction import connect_nbd, run_reproduction, wait_for_reply, wait_until

STRIPE_BYTES = 64 << 10
STRIPE_COUNT = 128


def count_acknowledged_writes(handle):
    """Writes one sector of each stripe, and waits for 3 s."""
    data = nbd.Buffer.from_bytearray(bytearray(b"1" * 512))
    cookies = [handle.aio_pwrite(data, index * STRIPE_BYTES) for index in range(STRIPE_COUNT)]
    deadline = time.monotonic() + 3
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(50)
    return sum(wait_for_reply(handle, cookie, 0) == "ok" for cookie in cookies)


def reproduce(pool, options):
    shape = ["--servers", 5, "--hosts", 1, "--managers", 1, "--etcd", 1, "--server-size", "64M"]
    pool.control_nodes("up", *shape, check=True)
    pool.control_nodes("down", check=True)
    names = [node["name"] for node in pool.list_nodes()]
    for name in names:  # Each node restarts with its own group id.
        pool.start_node(name)
    pool.run_command("wait", "--timeout", 60, check=True)
    pool.run_command("disk", "create", "vm", "--size", STRIPE_BYTES * STRIPE_COUNT, check=True)
    handle = connect_nbd(pool.query_json("disk", "attach", "vm", "--host", "host-0")["nbd_uri"])
    handle.pwrite(bytes(STRIPE_BYTES * STRIPE_COUNT), 0)

    rack = ["host-0", "server-0"] + ([] if options.control else ["server-1"])
    others = [name for name in names if name not in rack]
    pairs = [*itertools.product(rack, others), *itertools.product(others, rack)]
    with FaultInjector(pool, 1, [], 0).filter_packets("partition", rack, pairs, direction="both"):
        wait_until(
            lambda: (pool.query_json("status") or {}).get("servers_up") == 6 - len(rack),
            60,
            "the eviction of the rack's servers",
        )
        result = pool.run_command("disk", "detach", "vm", "--force")
        if result.returncode != 0:
            return False, f"expected no write after a success, got: {result.stderr.strip()}"
        time.sleep(5)
        write_count = count_acknowledged_writes(handle)
    return write_count > 0, f"expected no acknowledged write after the command, got {write_count}"


run_reproduction(__doc__, reproduce)
