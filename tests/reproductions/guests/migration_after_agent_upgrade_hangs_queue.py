#!/usr/bin/python3
"""A running guest that migrates just after its agent's upgrade from 88abd4d hangs (B3, C6, U1).

The migration starts after the new agent is up, and ends before QEMU has reconnected.
--control lets QEMU reconnect first. The variant "restart" begins with this release, and holds.
"""

import time

from guest_harness import SOURCE, kill_process, run_program, run_scenario


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    if arguments.variant == "upgrade":
        cluster.control_nodes("stop", "host-0")
        old_program = SOURCE / "build/release-88abd4d/flowdisk"
        run_program(old_program, "cluster", "start", "host-0", "--dir", cluster.directory)
    cluster.run_command("disk", "create", "payments", "--size=1G")
    source = environment.start_guest(cluster.attach_disk("host-0"))
    source.start_load(read_percent=50)
    destination = environment.start_guest(
        cluster.attach_disk("host-1", "--migrate"), "-incoming", "defer"
    )
    destination.execute_qmp("query-status")
    source.execute_qmp("migrate-set-parameters", {"downtime-limit": 5000})
    # A slow device makes it certain that requests complete out of order.
    cluster.control_nodes("slow", "server-0", "--speed=0.1")
    time.sleep(0.5)
    cluster.restart_node("host-0", "stop")
    time.sleep(4 if arguments.control else 0.05)
    source.start_migration(destination)
    source.wait_for_migration()
    kill_process(source.process)
    cluster.control_nodes("slow", "server-0", "--speed=1")
    try:
        output = destination.stop_load(40)
    except TimeoutError:
        output = "no completion in 40 s"
    return "errors=0" not in output, f"expected the guest's requests to complete, got {output}"


run_scenario(run_test, ["upgrade", "restart"])
