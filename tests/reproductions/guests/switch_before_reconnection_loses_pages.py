#!/usr/bin/python3
"""A migration that completes just after a restart of the source's agent corrupts guest memory (C6).

The guest reads the disk into its page cache late in the migration. QEMU discards the dirty log when
the old connection closes, and switches before it has reconnected.
--control switches after the reconnection.
--variant stall instead expects a read within 10 s, while QEMU does not read the log. With
--control, it does. The variants cancel and pause expect that read after those commands.
"""

import contextlib
import hashlib
import os
import threading
import time

import nbd
from guest_harness import MIB, run_scenario, wait_until

DISK_BYTES = 8 * MIB
QMP_COMMANDS = {"stall": [], "cancel": ["migrate_cancel"], "pause": ["stop", "cont"]}


def is_disconnected(guest):
    return any(
        device["label"] != "console" and "qmp" not in device["filename"]
        for device in guest.execute_qmp("query-chardev")
        if device["filename"].startswith("disconnected:")
    )


def measure_stall(guest, is_log_read):
    if is_log_read:
        guest.execute_qmp("migrate-set-parameters", {"max-bandwidth": 8 * MIB})
    try:
        guest.run_command("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct", 10)
    except TimeoutError:
        return True, "expected a read within 10 s, got none"
    return False, "expected a read within 10 s, got it"


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", f"--size={DISK_BYTES}")
    contents = os.urandom(DISK_BYTES)
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    writer.pwrite(contents, 0)
    writer.shutdown()
    # The kernel would otherwise dirty each page that it allocates.
    options = dict(kernel_options="init_on_alloc=0")
    source = environment.start_guest(cluster.attach_disk("host-0"), **options)
    socket_path = cluster.attach_disk("host-1", "--migrate")
    destination = environment.start_guest(socket_path, "-incoming", "defer", **options)
    # The open device keeps its page cache, and the loop keeps the migration from converging.
    source.run_command("exec 3</dev/vda")
    source.run_command(
        "while dd if=/dev/urandom of=/busy bs=1M count=4 conv=notrunc 2>/dev/null; do :; done &"
    )
    source.execute_qmp("migrate-set-parameters", {"downtime-limit": 1})
    source.start_migration(destination, 8 * MIB)
    wait_until(
        lambda: source.execute_qmp("query-migrate").get("ram", {}).get("dirty-sync-count", 0) >= 2,
        "the first pass",
    )
    source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 4096})
    source.run_command("md5sum /dev/vda")

    restart = threading.Thread(target=cluster.restart_node, args=["host-0"])
    restart.start()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: is_disconnected(source), "the old connection closes", 3)
    if arguments.variant in QMP_COMMANDS:
        restart.join()
        for command in QMP_COMMANDS[arguments.variant]:
            source.execute_qmp(command)
        return measure_stall(source, arguments.control)
    time.sleep(5 if arguments.control else 0)
    source.execute_qmp(
        "migrate-set-parameters", {"max-bandwidth": 1 << 30, "downtime-limit": 10_000}
    )
    source.wait_for_migration()
    restart.join()
    checksum = destination.run_command("md5sum /dev/vda").split()[-2]
    expected = hashlib.md5(contents).hexdigest()
    return checksum != expected, f"expected the cached disk's checksum {expected}, got {checksum}"


run_scenario(run_test, ("memory", *QMP_COMMANDS))
