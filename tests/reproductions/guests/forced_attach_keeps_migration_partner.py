#!/usr/bin/python3
"""'disk attach --force' to the current owner reports success and does not fence the other host
(D10, B2).

A VM has migrated to host-1 and has been idle since, so host-0 still owns the disk. host-1's agent
then hangs before 'disk detach --host host-0'. The operator recovers as documented: attach --force
to host-0, and a new VM there. When host-1 returns, its old VM takes the disk and writes.
--control lets the migrated VM read one block first, so that host-1 is the owner.
"""

import re
import time

from guest_harness import kill_process, log_message, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    source = environment.start_guest(cluster.attach_disk("host-0"))
    old_guest = environment.start_guest(
        cluster.attach_disk("host-1", "--migrate"), "-incoming", "defer"
    )
    source.start_migration(old_guest)
    source.wait_for_migration()
    kill_process(source.process)
    old_guest.run_command(
        "dd if=/dev/vda of=/dev/null count=1 iflag=direct" if arguments.control else "true"
    )
    cluster.control_nodes("pause", "host-1")
    new_guest = environment.start_guest(cluster.attach_disk("host-0", "--force"))
    disk = cluster.get_json("disk", "show", "payments")
    log_message(
        f"after --force: standby host {disk['standby_host']}, fenced hosts {disk['fenced_hosts']}"
    )
    new_guest.run_command(f"guest_io write {BLOCKS} 2")
    cluster.control_nodes("resume", "host-1")
    old_guest.run_command(f"guest_io write {BLOCKS} 1 >/result &")
    time.sleep(8)
    error_count = int(
        re.search(
            r"errors=(\d+)", new_guest.run_command(f"guest_io check {BLOCKS} 2", check=False)
        )[1]
    )
    return (
        error_count > 0,
        (
            f"expected no write of the old VM after --force, got {error_count} of 16 blocks"
            " overwritten"
        ),
    )


run_scenario(run_test)
