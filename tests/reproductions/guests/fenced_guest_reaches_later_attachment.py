#!/usr/bin/python3
"""A fenced libvirt domain gets a disk again, and its old write replaces newer data (D10, C15, B2).

A guest on host-0 is fenced by 'disk attach --host host-1 --force', and then has a write waiting.
Its successor on host-1 writes the same blocks.
--variant managedsave: the successor shuts down; the fenced domain is saved and started, as
    libvirt-guests does at a reboot. The hook ignores "restore", and attaches the disk again.
--variant new_disk: the disk is deleted, and a new one has its name and a running VM. The fenced
    host was recorded only in the old disk, so the fenced domain may migrate to host-2.
--variant reader: the disk returns to host-0, where a tool reads it. The manager takes that client
    as proof that host-0 has no fenced VM, so that may migrate to host-2.
--control leaves out the save, the deletion or the reader.
"""

import contextlib
import time

import nbd
from guest_harness import log_message, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"
FENCED_VERSION, SUCCESSOR_VERSION = 0x01D, 0x2E3


def run_test(environment, arguments):
    fenced, successor, third = environment.start_libvirt_hosts(3)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    domain = environment.write_domain()
    fenced.run_virsh("define", domain)
    fenced.run_virsh("start", "payments")
    fenced.wait_for_boot()
    cluster.attach_disk("host-1", "--force")
    time.sleep(2)
    fenced.run_command(f"guest_io write {BLOCKS} {FENCED_VERSION} >/result &")
    if arguments.variant == "new_disk" and not arguments.control:
        cluster.run_command("disk", "detach", "payments", "--host=host-1")
        if cluster.run_command("disk", "delete", "payments", check=False).returncode != 0:
            return False, "expected no write of the fenced VM, got a refusal of the deletion"
        cluster.run_command("disk", "create", "payments", "--size=64M")
        domain = environment.write_domain()
    successor.run_virsh("create", domain)
    successor.wait_for_boot()
    successor.run_command(f"guest_io write {BLOCKS} {SUCCESSOR_VERSION}")
    log_message(f"fenced hosts: {cluster.get_json('disk', 'show', 'payments')['fenced_hosts']}")

    if arguments.variant != "new_disk":
        successor.run_virsh("destroy", "payments")
    if arguments.variant == "reader":
        uri = cluster.attach_disk("host-0", protocol="nbd")
        if not arguments.control:
            tool = nbd.NBD()
            tool.connect_uri(uri)
            time.sleep(2)
    if arguments.variant != "managedsave":
        result = fenced.migrate_domain(third, "--live", check=False)
        log_message(f"migration of the fenced domain: {result.stderr.strip() or 'succeeded'}")
    elif not arguments.control:
        fenced.run_virsh("managedsave", "payments", check=False)
        result = fenced.run_virsh("start", "payments", check=False)
        log_message(f"start of the saved fenced domain: {result.stderr.strip() or 'succeeded'}")
    time.sleep(8)

    owner = cluster.get_json("disk", "show", "payments")["host"] or "host-1"
    reader = nbd.NBD()
    reader.connect_uri(cluster.attach_disk(owner, protocol="nbd"))
    version = int.from_bytes(reader.pread(512, 0)[4:8], "little")
    with contextlib.suppress(nbd.Error):
        reader.shutdown()
    return (
        version != SUCCESSOR_VERSION,
        (
            f"expected the successor's version {SUCCESSOR_VERSION:#x} in sector 0, got"
            f" {version:#x} (the fenced VM's is {FENCED_VERSION:#x})"
        ),
    )


run_scenario(run_test, ["managedsave", "new_disk", "reader"])
