#!/usr/bin/python3
"""A guest with intact memory gets only I/O errors after a cancelled migration (B3, C12).

The source's agent ends during a live migration, and its socket holder survives. The migration is
cancelled, so the holder closes the connection, and leaves the flag of the unread dirty log in the
rings. A later copy of the whole memory loses no page, but its destination finds that flag.
--variant migration: the migration is repeated while the agent is down.
--variant save: the VM is saved while the agent is down, and is restored on the same host.
--variant pause: the VM is paused, the agent starts, and the VM is saved and restored afterwards.
--control cancels the migration before the agent ends.
"""

import time

from guest_harness import MIB, kill_process, run_scenario, wait_until

IO_ARGUMENTS = "/dev/vda 0 4096 64 8192 4"


def cancel_migration(source, destination):
    source.execute_qmp("migrate_cancel")
    wait_until(lambda: source.execute_qmp("query-migrate")["status"] == "cancelled", "the cancel")
    kill_process(destination.process)


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    source_path = cluster.attach_disk("host-0")
    source = environment.start_guest(source_path, cpu_count=2)
    destination_path = cluster.attach_disk("host-1", "--migrate")
    destination = environment.start_guest(destination_path, "-incoming", "defer", cpu_count=2)
    source.start_migration(destination, MIB)
    time.sleep(1)
    source.run_command(f"guest_io write {IO_ARGUMENTS} 1")
    if arguments.control:
        cancel_migration(source, destination)
    cluster.control_nodes("stop", "host-0")
    if not arguments.control:
        cancel_migration(source, destination)
    time.sleep(1)

    if arguments.variant == "migration":
        guest = environment.start_guest(destination_path, "-incoming", "defer", cpu_count=2)
        source.start_migration(guest)
        source.wait_for_migration()
        kill_process(source.process)
        cluster.control_nodes("start", "host-0")
    else:
        source.execute_qmp("stop")
        if arguments.variant == "pause":
            cluster.control_nodes("start", "host-0")
            time.sleep(5)
        image = environment.directory / "saved"
        source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 1 << 30})
        source.execute_qmp("migrate", {"uri": f"exec:cat >{image}.new; mv {image}.new {image}"})
        source.wait_for_migration()
        wait_until(image.exists, "the saved image")
        kill_process(source.process)
        if arguments.variant == "save":
            cluster.control_nodes("start", "host-0")
        guest = environment.start_guest(source_path, "-incoming", f"exec:cat {image}", cpu_count=2)
    wait_until(lambda: guest.execute_qmp("query-status")["status"] != "inmigrate", "the load")
    guest.execute_qmp("cont")
    result = guest.run_command(f"guest_io check {IO_ARGUMENTS} 1", check=False).splitlines()[-1]
    return "completions=64 errors=0" not in result, f"expected 64 correct reads, got {result}"


run_scenario(run_test, ["migration", "save", "pause"])
