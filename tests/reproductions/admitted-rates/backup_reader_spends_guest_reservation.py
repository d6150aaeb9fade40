#!/usr/bin/python3
"""A backup of a reserved disk takes most of the guest's reservation, while the status stays ok.

In a storm, a guest reads 8 KiB at depth 16 with a reservation of 500 IOPS, and `qemu-img convert`
copies the same disk. Both are one flow. --control leaves the copy out.
"""

import subprocess
import time

from rate_harness import (
    KIB,
    MIB,
    WRITE,
    Cluster,
    NbdClient,
    list_window_units,
    run_main,
    start_thread,
)

RESERVATION = 500
SECONDS = 10


def run_test(arguments):
    with Cluster(server_iops=1500) as cluster:
        path = cluster.add_disk("ledger", "host-0", "--reservation", RESERVATION, size="64M")
        guest = NbdClient(path)
        for index in range(64):
            guest.submit_request(WRITE, MIB, index * MIB)
        guest.wait_for_replies()
        for index in range(20):
            start_thread(
                NbdClient(cluster.add_disk(f"vm-{index}", "host-1"), 4).run_closed_loop,
                40,
                256 * KIB,
            )
        start_thread(guest.run_closed_loop, 30)
        command = [
            "qemu-img",
            "convert",
            "-f",
            "raw",
            f"nbd+unix:///?socket={path}",
            cluster.root / "copy",
        ]
        process = subprocess.Popen(["sleep", "60"] if arguments.control else command)
        try:
            time.sleep(2)
            start_time = time.monotonic()
            time.sleep(SECONDS)
            status = cluster.get_flow("ledger")["status"]
        finally:
            process.kill()
        share = min(list_window_units([guest], start_time, start_time + SECONDS)) / 5 / RESERVATION
        event_count = len(cluster.list_unmet_events())
    return (
        share < 0.95,
        (
            f"expected the guest's reservation, got {share:.0%} of it, status {status} and"
            f" {event_count} events"
        ),
    )


run_main(run_test, __doc__)
