#!/usr/bin/python3
"""QEMU before 9.1 never reconnects if the restarted agent dies during the vhost-user handshake (B3,
C6).

The agent is killed and started, paused before QEMU has reconnected, and killed and started again.

--control lets QEMU reconnect before the second crash.
"""

import time

from guest_harness import log_message, run_scenario


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command("guest_io write /dev/vda 0 4096 1 0 1 1")
    cluster.restart_node("host-0")
    time.sleep(0.3)
    if not arguments.control:
        cluster.control_nodes("pause", "host-0")
    time.sleep(3)
    cluster.restart_node("host-0")
    try:
        guest.run_command("guest_io check /dev/vda 0 4096 1 0 1 1", timeout_seconds=30)
    except TimeoutError:
        log_message((guest.directory / "qemu.log").read_text())
        return (
            True,
            (
                "expected a read within 30 s, got a timeout; exports and clients:"
                f" {cluster.list_exports()}"
            ),
        )
    return False, "expected a read within 30 s, got the data"


run_scenario(run_test)
