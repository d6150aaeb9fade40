#!/usr/bin/python3
"""Two copies of a migrated guest both get writes acknowledged, and nothing reports it (B2, C12).

--variant vhost-user, nbd: the source QEMU gets 'cont' after the destination has written, before its
detachment.
--variant libvirt: the source's libvirtd is killed at the switch and starts again. One guest and one
export must
remain, and the domain must then restart and migrate.
--control leaves out the 'cont' or the kill.
"""

import concurrent.futures
import time

import psutil
from guest_harness import log_message, run_scenario

BLOCKS = "/dev/vda 33554432 4096 16 8192 16"


def run_libvirt_test(environment, is_control):
    hosts = source, destination = environment.start_libvirt_hosts(2)
    cluster, domain = environment.cluster, environment.write_domain()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    for host in hosts:
        host.run_virsh("define", domain)
    source.run_virsh("start", "payments")
    source.wait_for_boot()
    source.run_command(f"guest_io write {BLOCKS} 7")
    cluster.run_command("disk", "set-policy", "payments", "--limit=300")
    source.start_load(depth=128, read_percent=50)
    [daemon] = [
        item
        for item in psutil.Process(source.process.pid).children(True)
        if item.name() == "libvirtd"
    ]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        migration = executor.submit(source.migrate_domain, destination, "--live", check=False)
        deadline = time.monotonic() + 90
        while (
            time.monotonic() < deadline
            and "running" in source.run_virsh("domstate", "payments").stdout
        ):
            pass
        if not is_control:
            daemon.kill()
        log_message(
            f"virsh migrate: {migration.result().returncode} {migration.result().stderr.strip()}"
        )
    time.sleep(20)
    states = [host.run_virsh("domstate", "--reason", "payments").stdout.strip() for host in hosts]
    exports = cluster.list_exports()
    summary = (
        f"expected one guest, one export, a restart and a migration, got {states}, exports"
        f" {exports}"
    )
    log_message(summary)
    if sum(not state.startswith("shut off") for state in states) != 1 or len(exports) != 1:
        return True, summary
    host, other_host = hosts if states[1].startswith("shut off") else reversed(hosts)
    host.run_virsh("resume", "payments", check=False)
    load = host.stop_load(40)
    host.run_virsh("destroy", "payments")
    if (result := host.run_virsh("start", "payments", check=False)).returncode == 0:
        host.wait_for_boot()
        result = host.migrate_domain(other_host, "--live", check=False)
    if result.returncode != 0:
        return True, f"{summary}, {' '.join(result.stderr.split())[-200:]}"
    check = other_host.run_command(f"guest_io check {BLOCKS} 7", check=False)
    return "ERROR" in load + check, f"{summary}, load {load}, check {check}"


def run_test(environment, arguments):
    if arguments.variant == "libvirt":
        return run_libvirt_test(environment, arguments.control)
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    source = environment.start_guest(
        cluster.attach_disk("host-0", protocol=arguments.variant).rpartition("socket=")[2]
    )
    new_socket = cluster.attach_disk("host-1", "--migrate", protocol=arguments.variant).rpartition(
        "socket="
    )[2]
    destination = environment.start_guest(new_socket, "-incoming", "defer")
    source.run_command(
        "while [ ! -e /stop ]; do guest_io write /dev/vda 0 4096 4 8192 1 1; sleep 0.5; done"
        " >/load0 &"
    )
    source.start_migration(destination)
    source.wait_for_migration()
    destination.run_command(f"guest_io write {BLOCKS} 1")
    first_epoch = cluster.get_json("disk", "show", "payments")["attach_epoch"]
    old_events = cluster.get_json("event", "list")
    if not arguments.control:
        source.execute_qmp("cont")
    round_count = source_count = overwritten_count = 0
    health_values, deadline = set(), time.monotonic() + 30
    while time.monotonic() < deadline:
        round_count += 1
        destination.run_command(f"guest_io write {BLOCKS} {2 * round_count}", 30)
        if not arguments.control:
            try:
                source_count += "errors=0" in source.run_command(
                    f"guest_io write {BLOCKS} {2 * round_count + 1}", 15, check=False
                )
            except TimeoutError:
                log_message("the source's writes wait")
        overwritten_count += "ERROR" in destination.run_command(
            f"guest_io check {BLOCKS} {2 * round_count}", 30, check=False
        )
        health_values.add(cluster.get_json("status")["health"])
        time.sleep(1)
    move_count = cluster.get_json("disk", "show", "payments")["attach_epoch"] - first_epoch
    events = [event for event in cluster.get_json("event", "list") if event not in old_events]
    log_message(f"new events: {events[:3]}")
    return (
        source_count + overwritten_count > 0,
        (
            f"expected one writer, got acknowledged writes of the source in {source_count} of"
            f" {round_count} rounds, the destination's data replaced in {overwritten_count},"
            f" {move_count} new attach epochs, health {sorted(health_values)} and"
            f" {len(events)} events"
        ),
    )


run_scenario(run_test, ["vhost-user", "nbd", "libvirt"])
