#!/usr/bin/python3
"""One read of a range that a limited guest is discarding stops all of its requests (L6, B3).

The read waits for the whole discard, and keeps its share of the requests that the agent takes from
the rings, which is 1 s of the limit. --control reads outside of the discarded range instead.
In the variant "full", the pool is full and one of the guest's writes waits for space.
"""

import contextlib
import itertools
import threading
import time

import nbd
from guest_harness import MIB, fill_pool, run_scenario

GIB = 1024 * MIB
LIMIT = 100
DISCARDED_BYTES = 16 * GIB
STRIPE_COUNT = 4096


def keep_pool_full(cluster):
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd", name="filler"))
    for offset in itertools.cycle(range(GIB, 2 * GIB, MIB)):
        with contextlib.suppress(nbd.Error):
            writer.pwrite(b"x" * MIB, offset)
        time.sleep(0.02)


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=17G")
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    # An odd number of stripes, so that the blocks are in all groups.
    stride = DISCARDED_BYTES // STRIPE_COUNT - (64 << 10)
    for offset in range(GIB, GIB + DISCARDED_BYTES, stride):
        writer.pwrite(b"x" * 4096, offset)
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command("guest_io write /dev/vda 0 4096 1 0 1 1")
    if arguments.variant == "full":
        fill_pool(cluster)
        guest.run_command(f"guest_io write /dev/vda {64 * MIB} 65536 4096 131072 1 1 >/write &")
        threading.Thread(target=keep_pool_full, args=[cluster], daemon=True).start()
        time.sleep(8)
    cluster.run_command("disk", "set-policy", "payments", f"--limit={LIMIT}")
    guest.run_command(f"blkdiscard -o {GIB} -l {DISCARDED_BYTES} /dev/vda & sleep 2")
    read_offset = MIB if arguments.control else DISCARDED_BYTES // 2
    guest.run_command(f"guest_io check /dev/vda {read_offset} {MIB} 1 0 1 1 >/read 2>&1 & sleep 1")
    read_count, discard_count = guest.run_command("cat /sys/block/vda/inflight").split()
    print(f"in flight: {read_count} reads, {discard_count} discards")
    if discard_count == "0":
        raise RuntimeError("no discard is in flight")
    start_time = time.monotonic()
    guest.run_command("guest_io check /dev/vda 0 4096 1 0 1 1", timeout_seconds=200)
    seconds = time.monotonic() - start_time
    return seconds > 10, f"expected a read of another range within 10 s, got {seconds:.1f} s"


run_scenario(run_test, ["plain", "full"])
