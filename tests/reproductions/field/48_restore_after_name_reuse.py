#!/usr/bin/python3
"""After a metadata restore, a libvirt domain silently gets a deleted disk that had its disk's name
(B1, B2, O27).

A disk is deleted after the backup, and a new disk of that name serves a running domain. The restore
returns the name to the deleted disk, and the hook attaches by name.
--variant migration: the running domain migrates. --variant restart: it stops and starts.
--variant recovered_disk: no name is reused. A disk is deleted before the backup and recovered after
it, and must
stay recoverable when the restored manager's clock is past the first retention period.
--control takes the backup after the last change of the catalog.
"""

import os
import re
import subprocess
import time

import nbd
from fake_clock import FAKETIME_PRELOAD
from guest_harness import MIB, kill_process, log_message, run_scenario, wait_until

BLOCKS, OLD_VERSION, NEW_VERSION = "/dev/vda 0 4096 64 8192 8", "0x01d", "0x2e3"


def connect_disk(cluster, name="payments"):
    client = nbd.NBD()
    client.connect_uri(cluster.attach_disk("host-0", protocol="nbd", name=name))
    return client


def run_retention_test(environment, is_control):
    cluster, backup_path, data = (
        environment.start_cluster(),
        environment.directory / "backup.json",
        os.urandom(MIB),
    )
    cluster.run_command("disk", "create", "payments", "--size=64M")
    disk_id = cluster.get_json("disk", "show", "payments")["id"]
    cluster.run_command("disk", "delete", "payments")
    cluster.run_command("metadata", "backup", backup_path)
    cluster.run_command("disk", "recover", "payments")
    client = connect_disk(cluster)
    client.pwrite(data, 0)
    client.shutdown()
    cluster.run_command("disk", "detach", "payments")
    if is_control:
        cluster.run_command("metadata", "backup", backup_path)
    cluster.restore_metadata(backup_path)
    cluster.control_nodes("stop", "manager-0")
    clock = {
        "LD_PRELOAD": FAKETIME_PRELOAD,
        "FAKETIME": "+25h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    manager = subprocess.Popen(
        ["flowdisk", "node", "--config", cluster.directory / "nodes/manager-0/node.toml"],
        env=os.environ | clock,
        stderr=subprocess.DEVNULL,
    )
    environment.cleanup.callback(kill_process, manager)
    cluster.run_command("wait", "--timeout=60")
    time.sleep(20)
    log_message(
        cluster.run_command("event", "list").stdout + cluster.run_command("orphan", "list").stdout
    )
    if not is_control:
        result = cluster.run_command(
            "orphan", "recover", disk_id, "payments", "--size=64M", check=False
        )
        if result.returncode != 0:
            return True, f"expected a recoverable orphan, got: {result.stderr.strip()}"
    is_intact = connect_disk(cluster).pread(MIB, 0) == data
    return (
        not is_intact,
        f"expected the data 25 hours after the first deletion, got is_intact={is_intact}",
    )


def run_test(environment, arguments):
    if arguments.variant == "recovered_disk":
        return run_retention_test(environment, arguments.control)
    host, destination = environment.start_libvirt_hosts(2)
    cluster, backup_path = environment.cluster, environment.directory / "backup.json"
    host.run_virsh("define", environment.write_domain())

    def start_on_new_disk(version):
        cluster.run_command("disk", "create", "payments", "--size=64M")
        host.run_virsh("start", "payments")
        host.wait_for_boot()
        host.run_command(f"guest_io write {BLOCKS} {version}")

    start_on_new_disk(OLD_VERSION)
    host.run_virsh("destroy", "payments")
    cluster.run_command("metadata", "backup", backup_path)
    cluster.run_command("disk", "delete", "payments")
    start_on_new_disk(NEW_VERSION)
    if arguments.control:
        cluster.run_command("metadata", "backup", backup_path)
    cluster.restore_metadata(backup_path)
    wait_until(
        lambda: any(disk["host"] for disk in cluster.get_json("disk", "list")),
        "the attachment is listed",
    )
    time.sleep(3)
    log_message(
        f"health {cluster.get_json('status')['health']}\n"
        + cluster.run_command("disk", "list").stdout
        + cluster.run_command("event", "list").stdout
    )
    log_message("after the restore: " + host.run_command(f"guest_io check {BLOCKS} {NEW_VERSION}"))
    if arguments.variant == "migration":
        result, host = host.migrate_domain(destination, "--live", check=False), destination
    else:
        host.run_virsh("destroy", "payments")
        result = host.run_virsh("start", "payments", check=False)
    if result.returncode != 0:
        return (
            False,
            "expected the guest's data or a refusal, got: "
            + " ".join(result.stderr.split())[-200:],
        )
    host.wait_for_boot()
    output = host.run_command(f"guest_io check {BLOCKS} {NEW_VERSION}", check=False)
    log_message(output + "\n" + cluster.run_command("disk", "list").stdout)
    error_count = int(re.search(r"errors=(\d+)", output)[1])
    old_output = host.run_command(f"guest_io check {BLOCKS} {OLD_VERSION}", check=False)
    old_count = 64 - int(re.search(r"errors=(\d+)", old_output)[1])
    return (
        error_count > 0,
        (
            f"expected the guest's data or a refusal, got a successful {arguments.variant} and "
            f"{error_count} of 64 wrong blocks, {old_count} of them from the deleted disk"
        ),
    )


run_scenario(run_test, ["restart", "migration", "recovered_disk"])
