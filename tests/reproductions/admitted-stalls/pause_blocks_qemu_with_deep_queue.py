#!/usr/bin/python3
"""QEMU and its guest are frozen at a pause or migration switch until up to 64 MiB of an unlimited
disk are written (C10).

The guest has 64 writes of 1 MiB in flight, and the pool gives it about 3 MiB/s, as an unreserved
disk's share in a storm.

--control gives the disk a limit, so that the agent takes only 1 s of requests.
"""

import time

from guest_harness import MIB, run_scenario


def run_test(environment, arguments):
    cluster = environment.start_cluster("--server-iops=250", host_count=1)
    cluster.run_command(
        "disk", "create", "payments", "--size=256M", *(["--limit=300"] if arguments.control else [])
    )
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command(f"guest_io write /dev/vda 0 {MIB} 64 {2 * MIB} 64 2 >/result &")
    time.sleep(3)
    start_time = time.monotonic()
    guest.execute_qmp("stop")
    duration = time.monotonic() - start_time
    return duration > 10, f"expected QMP stop to return within 10 s, got {duration:.1f} s"


run_scenario(run_test)
