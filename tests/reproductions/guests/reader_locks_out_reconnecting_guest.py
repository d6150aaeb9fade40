#!/usr/bin/python3
"""With `socket_group_access`, a VM does not reconnect after an agent's restart if root's backup
reconnects first (B3, D11).

QEMU runs as user nobody with the agent's group, and without libvirt. Needs root for setpriv.
--control: the backup reconnects after the VM.
"""

import time
from pathlib import Path

import nbd
from guest_harness import log_message, run_scenario, wait_until
from unprivileged_qemu import install_unprivileged_qemu

READ_COMMAND = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct"


def connect_reader(uri):
    reader = nbd.NBD()
    try:
        reader.connect_uri(uri)
        reader.pread(512, 0)
    except nbd.Error:
        return None
    return reader


def can_read(guest, timeout_seconds):
    try:
        guest.run_command(READ_COMMAND, timeout_seconds)
    except (TimeoutError, RuntimeError):
        return False
    return True


def run_test(environment, arguments):
    install_unprivileged_qemu(environment)
    cluster = environment.start_cluster("--set=socket_group_access=true", host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=1G")
    cluster.grant_disk(65534)
    uri = cluster.attach_disk("host-0", protocol="nbd")
    nbd_path = uri.partition("socket=")[2]
    for directory in [environment.directory, cluster.directory, Path(nbd_path).parents[1]]:
        directory.chmod(0o750)
    guest = environment.start_guest(
        nbd_path if arguments.variant == "nbd" else cluster.attach_disk("host-0")
    )
    reader = connect_reader(uri)
    assert reader and can_read(guest, 20)
    cluster.restart_node("host-0", "stop")
    if arguments.control:
        assert can_read(guest, 20)
    reader = wait_until(lambda: connect_reader(uri), "the backup reconnects")
    works_with_reader = can_read(guest, 25)
    reader.shutdown()
    time.sleep(3)
    works_without_reader = can_read(guest, 25)
    log_message((guest.directory / "qemu.log").read_text()[-600:])
    log = (cluster.directory / "logs/host-0.log").read_text()
    log_message([line for line in log.splitlines() if "refused process" in line][:1])
    return not works_with_reader, (
        f"expected the guest's read to complete; during the backup: {works_with_reader}, "
        f"after it: {works_without_reader}"
    )


run_scenario(run_test, ["vhost-user", "nbd"])
