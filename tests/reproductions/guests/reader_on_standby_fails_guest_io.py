#!/usr/bin/python3
"""With a reader on the other host of a migration, a manager restart gives the guest I/O errors.

A tool reads the disk on host-0, so the source's "release" is refused and host-0 stays a standby. If
it reaches the new leader first and takes the disk, host-1 treats the move as a forced attachment
and fails the guest's requests (B3, C12, D11).
--variant restart_only leaves the hosts' order to chance: about 1 restart in 10 shows it.
--variant late_host also pauses host-1's agent until the new leader has run for 2 s.
--control has the same faults without the reader.
"""

import threading
import time

import nbd
from guest_harness import log_message, run_scenario

RESTART_COUNT = 16


def read_disk(reader, stop_event, errors):
    while not stop_event.wait(0.5):
        try:
            reader.pread(4096, 0)
        except nbd.Error as error:
            errors.append(error)


def run_test(environment, arguments):
    source, destination = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    source.run_virsh("create", environment.write_domain())
    source.wait_for_boot()
    source.start_load(depth=1, read_percent=50)
    stop_event, reader_errors = threading.Event(), []
    environment.cleanup.callback(stop_event.set)
    if not arguments.control:
        reader = nbd.NBD()
        reader.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
        threading.Thread(
            target=read_disk, args=(reader, stop_event, reader_errors), daemon=True
        ).start()
    source.migrate_domain(destination, "--live")
    log_message(f"exports after the migration: {cluster.list_exports()}")
    for index in range(RESTART_COUNT):
        time.sleep(3)
        cluster.control_nodes("kill", "manager-0")
        if arguments.variant == "late_host":
            cluster.control_nodes("pause", "host-1")
        cluster.control_nodes("start", "manager-0")
        if arguments.variant == "late_host":
            cluster.list_exports()
            time.sleep(2)
            cluster.control_nodes("resume", "host-1")
        time.sleep(4)
        output = destination.run_command("dmesg -n 1; grep ERROR /load0", check=False)
        if "ERROR" in output:
            log_message(output)
            log_message((cluster.directory / "logs/host-1.log").read_text()[-600:])
            return (
                True,
                f"expected no I/O error in the guest, got some after manager restart {index + 1}",
            )
    log_message(f"load: {destination.stop_load()}; reader errors: {reader_errors}")
    return (
        False,
        f"expected no I/O error in the guest, got none in {RESTART_COUNT} manager restarts",
    )


run_scenario(run_test, ["late_host", "restart_only"])
