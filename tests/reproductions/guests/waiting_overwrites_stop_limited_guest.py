#!/usr/bin/python3
"""Overwrites that wait for space block a limited guest's reads and discards elsewhere (B3, S3).

A full pool without a rebuild reserve loses a server, so that overwrites wait for the substitutes.
They keep the 1 s of the limit that the agent takes from the rings. --control sets no limit.
"""

import time

import nbd
from guest_harness import MIB, run_scenario, wait_until

BLOCK_BYTES = 64 << 10


def fill_disk(cluster):
    """Returns the bytes that were written before ENOSPC."""
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    for offset in range(0, 1024 * MIB, BLOCK_BYTES):
        try:
            writer.pwrite(b"x" * BLOCK_BYTES, offset)
        except nbd.Error as error:
            assert error.errno == "ENOSPC", error
            return offset
    raise RuntimeError("the pool is not full")


def get_wait_seconds(cluster):
    return cluster.get_json("disk", "diagnose", "payments")["flow"].get("wait_seconds", 0)


def run_test(environment, arguments):
    cluster = environment.start_cluster("--set=pool.rebuild_reserve=false", host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=1G")
    byte_count = fill_disk(cluster)
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    if not arguments.control:
        cluster.run_command("disk", "set-policy", "payments", "--limit=400")
    cluster.control_nodes("kill", "server-0")
    half_bytes = byte_count // 2 // MIB * MIB
    guest.run_command(
        f"guest_io write /dev/vda 0 {BLOCK_BYTES} {half_bytes // BLOCK_BYTES} {BLOCK_BYTES} 64 1"
        " >/write &"
    )
    wait_until(lambda: get_wait_seconds(cluster) > 10, "overwrites wait", 150)
    start_time = time.monotonic()
    try:
        guest.run_command(
            f"dd if=/dev/vda of=/dev/null bs=4096 count=1 skip={half_bytes // 4096} iflag=direct",
            timeout_seconds=10,
        )
        guest.run_command(f"blkdiscard -o {half_bytes} /dev/vda", timeout_seconds=60)
    except TimeoutError:
        return True, "expected a read and a discard to complete, got a timeout"
    return False, f"a read and a discard took {time.monotonic() - start_time:.1f} s"


run_scenario(run_test)
