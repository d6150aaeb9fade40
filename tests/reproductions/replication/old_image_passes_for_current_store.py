#!/usr/bin/python3
"""D4, B1: an image that is far older than 15 s is taken for the current store, and acknowledged
writes are lost.

The map recognizes an old image only by its commit count, and lowers the recorded count when a
server joins with an old image. The store keeps its identity, so any image with more commits passes
as current afterwards.

Steps: server-0 starts once from an earlier snapshot, is detected, and catches up. Clients write,
and 35 s pass. The pool is shut down, and server-0 gets its original device file back. server-1
starts 15 s after the others.

--control leaves out the start from the earlier snapshot. The final image is equally old. Needs no
root.
"""

import shutil
import sys
import time

import nbd

from coordinator_relays_to_wrong_server import STRIPE_BYTES, run_cli, run_in_local_cluster

STRIPE_COUNT = 48


def connect_nbd(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def write_stripes(handle, byte):
    for stripe in range(STRIPE_COUNT):
        handle.pwrite(byte * 4096, stripe * STRIPE_BYTES)


def count_stale_blocks(handle, timeout):
    """A read that still waits after `timeout` is not stale."""
    buffers = [nbd.Buffer(4096) for _ in range(STRIPE_COUNT)]
    cookies = [
        handle.aio_pread(buffer, stripe * STRIPE_BYTES) for stripe, buffer in enumerate(buffers)
    ]
    deadline = time.monotonic() + timeout
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(100)
    return sum(
        handle.aio_command_completed(cookie) and buffer.to_bytearray() != b"2" * 4096
        for cookie, buffer in zip(cookies, buffers)
    )


def run_test(directory):
    def control_cluster(*arguments):
        return run_cli("cluster", *arguments, "--dir", directory)

    def restart_with_copies(*copies):
        control_cluster("stop", "server-0")
        for source, destination in copies:
            shutil.copyfile(source, destination)
        control_cluster("start", "server-0")
        time.sleep(3)
        run_cli("wait", "--timeout", "60")

    device, snapshot, original = (
        f"{directory}/{name}" for name in ("state/server-0/device", "snapshot", "original")
    )
    control_cluster(
        "up",
        "--servers",
        "3",
        "--hosts",
        "1",
        "--managers",
        "1",
        "--etcd",
        "1",
        "--server-size",
        "256M",
    )
    run_cli("disk", "create", "disk", "--size", "3M")
    uri = run_cli("disk", "attach", "disk", "--host", "host-0").split()[-1]
    handle = connect_nbd(uri)
    restart_with_copies((device, snapshot))
    for _ in range(50):
        write_stripes(handle, b"1")
    restart_with_copies(
        (device, original), *([] if "--control" in sys.argv else [(snapshot, device)])
    )
    write_stripes(handle, b"2")
    handle.shutdown()
    time.sleep(35)

    # All servers lose power together.
    control_cluster("pause", "etcd-0")
    control_cluster("kill", "server-0", "server-1", "server-2", "host-0", "etcd-0")
    shutil.copyfile(original, device)
    control_cluster("start", "etcd-0", "server-0", "server-2", "host-0")
    time.sleep(3)
    handle = connect_nbd(uri)
    stale_count = count_stale_blocks(handle, 12)
    control_cluster("start", "server-1")
    time.sleep(3)
    run_cli("wait", "--timeout", "60")
    lost_count = count_stale_blocks(handle, 20)
    print(
        f"expected 0 stale and 0 lost of {STRIPE_COUNT} acknowledged writes, got"
        f" {stale_count} stale reads while server-1 was down and {lost_count} lost writes after its"
        " return"
    )
    return int(stale_count + lost_count > 0)


sys.exit(run_in_local_cluster(run_test))
