#!/usr/bin/python3
"""A VM that is saved while its agent restarts has a dead queue after the restore (C6).

QEMU saves the used index as the next available one, and no inflight region. The agent completes out
of order, so the restored ring repeats some heads and omits others. The docs warn only about
migrations.
--control saves after QEMU has reconnected.
"""

import time

from guest_harness import log_message, run_scenario

ATTEMPT_COUNT, TIMEOUT_SECONDS = 10, 30


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=256M")
    host.run_virsh("define", environment.write_domain())
    host.run_virsh("start", "payments")
    host.wait_for_boot()
    for attempt in range(1, ATTEMPT_COUNT + 1):
        host.start_load(cpu_count=2, depth=32, block_bytes=16384, read_percent=50)
        time.sleep(1)
        cluster.control_nodes("stop", "host-0")
        if not arguments.control:
            host.run_virsh("managedsave", "payments")
        cluster.control_nodes("start", "host-0")
        if arguments.control:
            time.sleep(3)
            host.run_virsh("managedsave", "payments")
        host.run_virsh("start", "payments")
        try:
            output = host.stop_load(TIMEOUT_SECONDS)
        except TimeoutError:
            output = f"requests that wait for over {TIMEOUT_SECONDS} s"
        if output.count("errors=0") != 2:
            lines = (cluster.directory / "logs/host-0.log").read_text().splitlines()
            log_message([line for line in lines if "disk payments" in line])
            return (
                True,
                f"expected each request to complete once, got {output} after restore {attempt}",
            )
    return False, f"expected each request to complete once, got that after {ATTEMPT_COUNT} restores"


run_scenario(run_test)
