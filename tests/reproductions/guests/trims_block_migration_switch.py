#!/usr/bin/python3
"""A live migration freezes a guest for tens of seconds if it is trimming a limited disk (C10).

The agent counts each trim as 1 unit of the "1 s of requests" that it takes from the rings, although
a trim of 1 GiB that finds data costs hundreds. QEMU waits for all of them with the guest's CPUs
stopped.
--control queues reads of a higher total cost instead.
"""

import time

import nbd
from guest_harness import MIB, log_message, run_scenario

DISK_GIB, LIMIT, MAX_DOWNTIME_SECONDS = 24, 200, 15


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", f"--size={DISK_GIB}G")
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    data = nbd.Buffer.from_bytearray(bytearray(b"x" * 512))
    # One sector in every 17th stripe, so that each GiB has data in every placement group.
    for offset in range(0, DISK_GIB << 30, 17 * 65536):
        writer.aio_pwrite(data, offset, lambda _: 1)
        while writer.aio_in_flight() > 32:
            writer.poll(1000)
    writer.flush()
    writer.shutdown()
    source = environment.start_guest(cluster.attach_disk("host-0"))
    cluster.run_command("disk", "set-policy", "payments", f"--limit={LIMIT}")
    destination = environment.start_guest(
        cluster.attach_disk("host-1", "--migrate"), "-incoming", "defer"
    )
    reads = f"guest_io check /dev/vda 0 {MIB} 1000 {2 * MIB} 100 0"
    source.run_command(f"{reads if arguments.control else 'blkdiscard /dev/vda'} >/dev/null &")
    time.sleep(1)
    log_message("in flight: " + source.run_command("cat /sys/block/vda/inflight"))
    source.start_migration(destination)
    while (status := source.execute_qmp("query-migrate", timeout_seconds=240))[
        "status"
    ] != "completed":
        assert status["status"] != "failed", status
        time.sleep(0.2)
    seconds = status["downtime"] / 1000
    return (
        seconds > MAX_DOWNTIME_SECONDS,
        (
            f"expected a downtime of 1 s plus one request (under {MAX_DOWNTIME_SECONDS} s), got"
            f" {seconds:.1f} s"
        ),
    )


run_scenario(run_test)
