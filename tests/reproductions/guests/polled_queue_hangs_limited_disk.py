#!/usr/bin/python3
"""A Linux guest that polls a queue (virtio_blk.poll_queues=1, io_uring IOPOLL) stops its limited
disk.

Linux does not update the event index of a queue without interrupts, so the agent takes every
completion for unread, and the limiter charges them again and again (B3, L2, C7).
--control sends the same reads without IOPOLL.
"""

import time

from guest_harness import run_scenario

READ_COUNT, STALL_SECONDS = 200, 30


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M", "--limit=200")
    guest = environment.start_guest(
        cluster.attach_disk("host-0"), cpu_count=2, kernel_options="POLL_QUEUES=1"
    )
    guest.run_command(
        f"guest_io poll /dev/vda 0 131072 {READ_COUNT} 131072 1"
        f" {int(not arguments.control)} >/out &"
    )
    count, progress_time = 0, time.monotonic()
    while count < READ_COUNT and time.monotonic() < progress_time + STALL_SECONDS:
        if (
            new_count := int(guest.run_command("sleep 1; ! grep ERROR /out && wc -l </out"))
        ) > count:
            count, progress_time = new_count, time.monotonic()
    return count < READ_COUNT, f"expected {READ_COUNT} reads of 128 KiB, got {count}" + (
        f", then none for {STALL_SECONDS} s" if count < READ_COUNT else ""
    )


run_scenario(run_test)
