#!/usr/bin/python3
"""A copy of a paused VM's limited disk stops after a few MiB, until the VM continues.

The paused guest has unread completions. The limiter keeps as many replies unseen, but they become
the reader's large ones, which it charges again and again (B3, L2, D11).
--control ends the guest's load before the pause.
"""

import time

import nbd
from guest_harness import KIB, MIB, log_message, run_scenario

REQUEST_BYTES, TOTAL_BYTES, STALL_SECONDS = 256 * KIB, 48 * MIB, 30


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M", "--limit=300")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.start_load(depth=64)
    time.sleep(3)
    if arguments.control:
        guest.stop_load()
    guest.execute_qmp("stop")
    reader = nbd.NBD()
    reader.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    start_time = time.monotonic()
    for offset in range(0, TOTAL_BYTES, REQUEST_BYTES):
        cookie = reader.aio_pread(nbd.Buffer(REQUEST_BYTES), offset)
        deadline = time.monotonic() + STALL_SECONDS
        while not reader.aio_command_completed(cookie):
            reader.poll(200)
            if time.monotonic() > deadline:
                log_message(cluster.run_command("disk", "diagnose", "payments", check=False).stdout)
                return (
                    True,
                    (
                        "expected a read of 256 KiB every 0.11 s, got no completion for "
                        f"{STALL_SECONDS} s after {offset / MIB:.1f} MiB"
                    ),
                )
    return False, f"expected 48 MiB in about 21 s, got it in {time.monotonic() - start_time:.0f} s"


run_scenario(run_test)
