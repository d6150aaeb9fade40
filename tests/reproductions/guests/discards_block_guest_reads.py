#!/usr/bin/python3
"""A limited guest's `blkdiscard` delays its read of another range by far over 32 units (L6, B3).

The agent counts each discard as 1 unit, whatever its steps, and takes no request from the rings
while the count is at the limit. --control discards the same data with 32 requests instead of 64.
"""

import time

import nbd
from guest_harness import MIB, run_scenario

GIB = 1024 * MIB
# Linux keeps 48 discards in flight.
LIMIT = 40
STRIPE_COUNT = 2048


def run_test(environment, arguments):
    discarded_bytes = (32 if arguments.control else 64) * GIB
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=65G")
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    for offset in range(GIB, GIB + discarded_bytes, discarded_bytes // STRIPE_COUNT):
        writer.pwrite(b"x" * 4096, offset)
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command("guest_io write /dev/vda 0 4096 1 0 1 1")
    cluster.run_command("disk", "set-policy", "payments", f"--limit={LIMIT}")
    guest.run_command(f"blkdiscard -o {GIB} -l {discarded_bytes} /dev/vda & sleep 2")
    if guest.run_command("cat /sys/block/vda/inflight").split() == ["0", "0"]:
        raise RuntimeError("no discard is in flight")
    start_time = time.monotonic()
    guest.run_command("guest_io check /dev/vda 0 4096 1 0 1 1", timeout_seconds=200)
    seconds = time.monotonic() - start_time
    return (
        seconds > 10,
        f"expected a delay of 32 units, got {seconds * LIMIT:.0f} ({seconds:.1f} s)",
    )


run_scenario(run_test)
