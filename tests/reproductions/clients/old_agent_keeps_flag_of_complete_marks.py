#!/usr/bin/python3
"""A migration from an agent of 0.3.0 loses a write if a newer agent has served the guest before.

The newer agent flags each ring's start marks as complete. An agent of 0.3.0 keeps that flag valid
until the ring's next completion, but marks none of the writes that it starts. The destination then
takes them for unstarted, as in migration_repeats_write_after_later_one.py (B2, C18).
--variant rollback: the source's agent is replaced by one of 0.3.0.
--variant migration: the guest first migrates to the host with the agent of 0.3.0.
--control: only an agent of 0.3.0 has served the guest before the last migration.
"""

import time

from guest_harness import SOURCE, kill_process, run_program, run_scenario
from queue_guest import add_guest_program, collect_reads, migrate_guest, start_workload

SERVERS = ["server-0", "server-1", "server-2"]
RELEASED_PROGRAM = SOURCE / "build/release-0.3.0/flowdisk"


def start_released_agent(cluster):
    cluster.control_nodes("stop", "host-0")
    run_program(RELEASED_PROGRAM, "cluster", "start", "host-0", "--dir", cluster.directory)


def start_destination(environment, host):
    socket_path = environment.cluster.attach_disk(host, "--migrate")
    return environment.start_guest(socket_path, "-incoming", "defer", cpu_count=3)


def run_test(environment, arguments):
    add_guest_program(environment)
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    variant = None if arguments.control else arguments.variant
    if variant != "rollback":
        start_released_agent(cluster)
    first_host = "host-1" if variant == "migration" else "host-0"
    guest = environment.start_guest(cluster.attach_disk(first_host), cpu_count=3)
    guest.run_command("head -c 4096 /dev/zero | tr '\\0' 0 | dd of=/dev/vda conv=fsync")
    if variant == "rollback":
        start_released_agent(cluster)
    if variant == "migration":
        source = guest
        guest = migrate_guest(source, start_destination(environment, "host-0"))
        kill_process(source.process)
        cluster.run_command("disk", "detach", "payments", "--host", "host-1")
    # Only queue 2 completes a request, so the agent of 0.3.0 has opened its session.
    guest.run_command("taskset 4 dd if=/dev/vda of=/dev/null bs=4096 count=1 iflag=direct")
    cluster.run_command("disk", "set-policy", "payments", "--reservation=40", "--limit=40")
    destination = start_destination(environment, "host-1")
    time.sleep(6)
    cluster.control_nodes("pause", *SERVERS)
    start_workload(guest, "returned")
    guest = migrate_guest(guest, destination)
    cluster.control_nodes("resume", *SERVERS)
    reads = collect_reads(guest)
    return reads == "11", (
        f"expected write 3 if the read before it has returned write 1, "
        f"got the reads {', '.join(reads)}"
    )


run_scenario(run_test, ["rollback", "migration"])
