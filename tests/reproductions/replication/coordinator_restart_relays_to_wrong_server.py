#!/usr/bin/python3
"""B1, B2, B3, B10: the fault of coordinator_relays_to_wrong_server.py, while etcd has a quorum.

A starting coordinator accepts relays before its first read of the map has returned, and such a
relay keeps its wrong target for as long as it is open. After the removal of server-0, one of three
etcd members is silent, 40 hosts are redirected, and the coordinators are restarted in turn, at most
20 times.

--control removes the last server instead, which shifts no index.
"""

import sys
import time

import nbd

from coordinator_relays_to_wrong_server import (
    STRIPE_BYTES,
    delete_node_section,
    run_cli,
    run_in_local_cluster,
)

HOSTS = [f"host-{index}" for index in range(40)]
STRIPE_COUNT = 12
RESTART_COUNT = 20


def wait_for_writes(handles, timeout):
    """Returns the number of disks that still have a write in flight."""
    deadline = time.monotonic() + timeout
    while (
        waiting := [handle for handle in handles if handle.aio_in_flight()]
    ) and time.monotonic() < deadline:
        for handle in waiting:
            handle.poll(1)
    return len(waiting)


def run_test(directory):
    def control_cluster(*arguments):
        return run_cli("cluster", *arguments, "--dir", directory)

    control_cluster(
        "up",
        "--hosts",
        str(len(HOSTS)),
        "--managers",
        "1",
        "--server-size",
        "256M",
        "--set",
        "io_threads=0",
    )
    removed_server = "server-3" if "--control" in sys.argv else "server-0"
    run_cli("server", "drain", removed_server, "--wait")
    run_cli("server", "remove", removed_server)
    control_cluster("stop", removed_server)
    delete_node_section(f"{directory}/cluster.toml", removed_server)
    control_cluster("up")
    handles = []
    for host in HOSTS:
        run_cli("disk", "create", f"disk-{host}", "--size", "1M")
        handles.append(nbd.NBD())
        handles[-1].connect_uri(
            run_cli("disk", "attach", f"disk-{host}", "--host", host).split()[-1]
        )
    control_cluster("pause", "etcd-2")
    control_cluster("cut-path", *HOSTS, "--path", "all", "--mode", "drop")
    time.sleep(6)

    writes = []
    for restart in range(1, RESTART_COUNT + 1):
        control_cluster("stop", f"coordinator-{restart % 2}")
        time.sleep(4)
        control_cluster("start", f"coordinator-{restart % 2}")
        time.sleep(3)
        block = bytes([restart]) * 4096
        buffer = nbd.Buffer.from_bytearray(bytearray(block))
        writes += [
            (handle, handle.aio_pwrite(buffer, stripe * STRIPE_BYTES))
            for handle in handles
            for stripe in range(STRIPE_COUNT)
        ]
        stalled_count = wait_for_writes(handles, 20)
        if stalled_count:
            break
    control_cluster("restore-path", *HOSTS)
    time.sleep(8)
    print(
        f"{restart} restarts; {stalled_count} disks stalled for 20 s, and "
        f"{wait_for_writes(handles, 2)} still do 10 s after the direct paths have returned"
    )
    control_cluster("stop", "coordinator-0", "coordinator-1")
    if wait_for_writes(handles, 20) or not all(
        handle.aio_command_completed(cookie) for handle, cookie in writes
    ):
        raise RuntimeError("some writes were not acknowledged")
    stale_count = sum(
        any(handle.pread(4096, stripe * STRIPE_BYTES) != block for _ in range(8))
        for handle in handles
        for stripe in range(STRIPE_COUNT)
    )
    print(
        f"expected 0 stale blocks and 0 stalled disks, got {stale_count} acknowledged blocks with"
        f" old data and {stalled_count} stalled disks"
    )
    return int(stale_count + stalled_count > 0)


sys.exit(run_in_local_cluster(run_test))
