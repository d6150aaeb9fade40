"""A Linux guest that boots from a flowdisk disk and verifies its files through faults."""

import tempfile
import time
from pathlib import Path

import pytest
from local_cluster import get_socket_path, run_program, wait_until
from virtual_machine import (
    DATA_OFFSET,
    IMAGE_SIZE,
    KERNEL_ARGUMENTS,
    QemuMachine,
    build_guest_image,
)


@pytest.fixture
def directory():
    """Short enough for the paths of Unix sockets."""
    with tempfile.TemporaryDirectory(prefix="vm-") as path:
        yield Path(path)


@pytest.fixture
def uri(cluster, directory):
    """The disk "vm" on host-0, with the guest image."""
    disk_uri = cluster.create_attached_disk("vm", size=IMAGE_SIZE)
    run_program("qemu-img", "convert", "-n", "-O", "raw", build_guest_image(directory), disk_uri)
    return disk_uri


def check_file_system(uri, directory):
    run_program("nbdcopy", uri, directory / "result.raw")
    run_program("/sbin/e2fsck", "-fn", f"{directory}/result.raw?offset={DATA_OFFSET}")


def restart_agent(cluster):
    cluster.control("kill", "host-0")
    # Long enough for the guest to issue a request while no agent listens.
    time.sleep(2)
    cluster.control("start", "host-0")


def grow_disk(cluster, machine, uri, size):
    """Follows "NBD" in docs/vms.md."""
    cluster.run("disk", "resize", "vm", size=size)
    server = {"type": "unix", "path": get_socket_path(uri)}
    nbd_node = {"driver": "nbd", "node-name": "nbd1", "server": server, "reconnect-delay": 600}
    raw_node = {"driver": "raw", "node-name": "disk0", "file": "nbd1", "discard": "unmap"}
    machine.execute_qmp("blockdev-add", {**nbd_node, "discard": "unmap"})
    machine.execute_qmp("blockdev-reopen", {"options": [raw_node]})
    machine.execute_qmp("blockdev-del", {"node-name": "nbd0"})
    machine.execute_qmp("block_resize", {"node-name": "disk0", "size": size})


def test_guest_verifies_its_files_through_faults_and_a_resize(cluster, directory, uri):
    with QemuMachine(directory / "vm", get_socket_path(uri)) as machine:
        machine.wait_for_progress()
        cluster.control("kill", "server-0")
        machine.wait_for_progress()
        cluster.control("cut-path", "host-0", path="all", mode="drop")
        machine.wait_for_progress()
        wait_until(lambda: cluster.run_json("flow", "list")[0]["path"] == "redirected")
        cluster.control("restore-path", "host-0")
        restart_agent(cluster)
        machine.wait_for_progress()
        grow_disk(cluster, machine, uri, 2 * IMAGE_SIZE)
        machine.wait_for_progress()
        assert f"disk size {2 * IMAGE_SIZE}." in machine.read_console()
        machine.shut_down()
    check_file_system(uri, directory)


def test_guest_migrates_live(cluster, directory, uri):
    cluster.run("disk", "set-policy", "vm", limit=3000)
    channel = f"unix:{directory}/migration"
    with QemuMachine(directory / "source", get_socket_path(uri)) as source:
        source.wait_for_progress()
        new_uri = cluster.attach_disk("vm", "host-1", migrate=True)
        new_socket = get_socket_path(new_uri)
        with QemuMachine(
            directory / "destination", new_socket, "-incoming", "defer"
        ) as destination:
            destination.execute_qmp("migrate-incoming", {"uri": channel})
            source.wait_for_progress()
            source.execute_qmp("migrate", {"uri": channel})
            wait_until(lambda: source.execute_qmp("query-migrate")["status"] == "completed")
            destination.wait_for_progress()
            source.process.terminate()
            source.process.wait()
            cluster.run("disk", "detach", "vm", host="host-0")
            disk = cluster.run_json("disk", "show", "vm")
            assert (disk["host"], disk["standby_host"]) == ("host-1", None)
            destination.wait_for_progress()
            destination.shut_down()
    check_file_system(new_uri, directory)


def test_example_script_boots_a_guest_over_vhost_user(cluster, directory, uri):
    socket_path = cluster.attach_disk("vm", protocol="vhost-user")
    options = ["-kernel", directory / "linux", "-initrd", directory / "initrd"]
    options += ["-append", KERNEL_ARGUMENTS]
    with QemuMachine(directory / "vm", socket_path, *options) as machine:
        machine.wait_for_progress()
        restart_agent(cluster)
        machine.wait_for_progress()
        machine.shut_down()
    check_file_system(uri, directory)
