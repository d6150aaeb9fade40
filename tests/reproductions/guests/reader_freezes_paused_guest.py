#!/usr/bin/python3
"""A backup with nbdcopy makes each request of a limited guest, and its pause, wait for the
backup's whole queue (D11, C10).

The agent bounds only what it takes from the rings. An NBD connection queues up to 64 MiB ahead of
that, in the same FIFO queue. --control runs no backup.
"""

import subprocess
import time

from guest_harness import MIB, kill_process, log_message, run_scenario


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=128M")
    uri = cluster.attach_disk("host-0", protocol="nbd")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command(f"guest_io write /dev/vda 0 {MIB} 128 {MIB} 4 1")
    cluster.run_command("disk", "set-policy", "payments", "--limit=100")
    if not arguments.control:
        reader = subprocess.Popen(["nbdcopy", "--no-extents", uri, "null:"])
        environment.cleanup.callback(kill_process, reader)
    time.sleep(2)
    guest.start_load(depth=1)
    time.sleep(2)
    start_time = time.monotonic()
    guest.execute_qmp("stop")
    seconds = time.monotonic() - start_time
    log_message(cluster.run_command("disk", "diagnose", "payments").stdout)
    return seconds > 10, f"expected a pause within about 1 s, got {seconds:.1f} s"


run_scenario(run_test)
