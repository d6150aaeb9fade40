#!/usr/bin/python3
"""A guest gets I/O errors on a migration's destination whose agent has missed a resize (B3, C11).

The destination's agent is unresponsive while the disk grows. The command succeeds, and the guest
uses the new range on the source. After the switch, the destination checks the guest's requests
against the old size until a manager has told it the new one.

--variant pause stops the agent with SIGSTOP until the switch, long enough to lose its manager.
--variant restart kills the agent, and starts it during an outage of the manager.
--control resizes the disk before the same outage.
"""

import time

from guest_harness import MIB, log_message, run_scenario, wait_until

PAUSE_SECONDS = 6


def run_test(environment, arguments):
    is_paused = arguments.variant == "pause"
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    source = environment.start_guest(cluster.attach_disk("host-0"))
    socket_path = cluster.attach_disk("host-1", "--migrate")
    destination = environment.start_guest(socket_path, "-incoming", "defer")
    destination.execute_qmp("query-status")
    if arguments.control:
        cluster.run_command("disk", "resize", "payments", "--size=128M")
        time.sleep(1)
    cluster.control_nodes("pause" if is_paused else "kill", "host-1")
    time.sleep(PAUSE_SECONDS if is_paused else 0)
    cluster.run_command("disk", "resize", "payments", "--size=128M")
    log_message("the resize has succeeded")
    wait_until(
        lambda: int(source.run_command("blockdev --getsize64 /dev/vda")) == 128 * MIB,
        "the guest sees the new size",
    )
    source.run_command("dmesg -n 1")
    source.start_load(depth=16, offset=96 * MIB)
    time.sleep(1)
    if not is_paused:
        cluster.control_nodes("kill", "manager-0")
        cluster.control_nodes("start", "host-1")
    source.start_migration(destination)
    source.wait_for_migration()
    time.sleep(1)
    cluster.control_nodes(*(("resume", "host-1") if is_paused else ("start", "manager-0")))
    wait_until(lambda: destination.execute_qmp("query-status")["running"], "the VM continues")
    time.sleep(5)
    summary = destination.stop_load().splitlines()[-1]
    error_count = int(summary.partition("errors=")[2])
    return error_count > 0, f"expected no failed write in the new range, got {summary}"


run_scenario(run_test, ["restart", "pause"])
