#!/usr/bin/python3
"""Reads stall for as long as one server's outgoing connections are dropped, although the other
replica is healthy.

The server still accepts connections, as behind a wrong egress rule. Its own heartbeats fail, so it
has no read lease and queues every read. It cannot evict itself without etcd, its peers get their
heartbeat replies, and the host gets its pings.

--control   leaves the server's connections to etcd open, so that it evicts itself.
"""
import time

import nbd

from fault_injector import FaultInjector
from reproduction import connect_nbd, run_reproduction, wait_for_reply

FAULT_SECONDS = 30


def reproduce(pool, options):
    pool.control_nodes("up", "--managers", 1, "--etcd", 1, "--server-size", "256M", check=True)
    pool.control_nodes("stop", "server-0", check=True)
    pool.start_node("server-0")
    pool.wait_until_redundant(30)
    pool.run_command("disk", "create", "vm", "--size", "64M", check=True)
    handle = connect_nbd(
        pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout.strip()
    )
    handle.pwrite(b"a" * (1 << 20), 0)
    targets = ["server-1", "server-2", "server-3", "manager-0"] + (
        [] if options.control else ["etcd-0"]
    )
    with FaultInjector(pool, 0, [], 0).filter_packets(
        "partition", [], [("server-0", node) for node in targets], direction="requests"
    ):
        deadline, longest_stall, read_count = time.monotonic() + FAULT_SECONDS, 0, 0
        while (start := time.monotonic()) < deadline:
            result = wait_for_reply(
                handle, handle.aio_pread(nbd.Buffer(4096), read_count % 16 << 16), deadline - start
            )
            longest_stall, read_count = max(longest_stall, time.monotonic() - start), read_count + (
                result == "ok"
            )
            time.sleep(0.005)
        status = pool.query_json("status")
        print(
            f"reads: {read_count}; servers up: {status['servers_up']}; problems:"
            f" {status['problems']}"
        )
    return (
        longest_stall > 10,
        (
            f"expected a stall of at most 10 s, got {longest_stall:.1f} s during a fault of"
            f" {FAULT_SECONDS} s"
        ),
    )


run_reproduction(__doc__, reproduce)
