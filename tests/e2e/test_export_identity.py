"""QEMU reconnects to its own export after any restart, and never to another export."""

import os
import time

import nbd
import pytest
from local_cluster import FLOWDISK, Cluster, connect_nbd, get_socket_path, wait_until
from qemu_workload import QemuWorkload
from stored_metadata import lower_pool_version
from test_upgrade import RELEASED_PROGRAM, restart_node


def test_no_socket_of_an_ended_attachment_returns(shared_cluster: Cluster):
    cluster = shared_cluster
    uris = [cluster.create_attached_disk("vm"), cluster.attach_disk("vm", "host-1", force=True)]
    uris.append(cluster.attach_disk("vm", migrate=True))
    cluster.run("disk", "detach", "vm")
    uris.append(cluster.attach_disk("vm"))
    cluster.run("disk", "detach", "vm")
    cluster.run("disk", "delete", "vm")
    current_uri = cluster.create_attached_disk("vm")
    assert len({*uris, current_uri}) == 5
    assert cluster.attach_disk("vm") == current_uri
    paths = [get_socket_path(uri) for uri in uris]
    wait_until(lambda: not any(map(os.path.exists, paths)), "the earlier sockets are removed")


def test_detach_of_a_connected_disk_needs_force(shared_cluster: Cluster):
    cluster = shared_cluster
    uri = cluster.create_attached_disk("busy")
    with connect_nbd(uri) as client:
        result = cluster.run("disk", "detach", "busy", check=False)
        assert result.returncode == 1 and "1 connected client on host" in result.stderr
        client.pwrite(bytes(512), 0)
        standby_uri = cluster.attach_disk("busy", "host-1", migrate=True)
        exports = cluster.run_json("disk", "show", "busy")["exports"]
        assert [(item["host"], item["client_count"], item["nbd_uri"]) for item in exports] == [
            ("host-0", 1, uri),
            ("host-1", 0, standby_uri),
        ]
        assert standby_uri in cluster.run("disk", "show", "busy").stdout
        cluster.run("disk", "detach", "busy", force=True)
    assert cluster.run_json("disk", "show", "busy")["exports"] == []


@pytest.mark.parametrize(
    "first_node, second_node", [("manager-0", "host-0"), ("host-0", "manager-0")]
)
def test_export_from_the_middle_of_an_upgrade_keeps_its_socket(
    start_cluster, first_node: str, second_node: str
):
    cluster = start_cluster(
        program=RELEASED_PROGRAM, servers=3, hosts=1, managers=1, coordinators=1, etcd=1
    )
    lower_pool_version(cluster, 1)
    cluster.program = FLOWDISK
    restart_node(cluster, first_node)
    uri = cluster.create_attached_disk("vm")
    with QemuWorkload(uri, cluster.directory / "relay.sock") as workload:
        restart_node(cluster, second_node)
        workload.wait_for_progress()
        cluster.control("kill", "host-0")
        (cluster.get_state_directory("host-0") / "host.state").unlink()
        cluster.control("start", "host-0")
    assert cluster.attach_disk("vm") == uri
    for name in ("server-0", "server-1", "server-2", "coordinator-0"):
        restart_node(cluster, name)
    cluster.run("upgrade", "finalize")
    assert cluster.attach_disk("vm") == uri
    cluster.run("disk", "detach", "vm")
    assert cluster.attach_disk("vm") != uri


def test_write_before_a_disconnect_does_not_wait_for_the_ownership(start_cluster):
    cluster = start_cluster(servers=3, hosts=2, managers=1, etcd=1)
    with connect_nbd(cluster.create_attached_disk("vm")) as owner:
        standby = nbd.NBD()
        standby.connect_uri(cluster.attach_disk("vm", "host-1", migrate=True))
        cluster.control("kill", "manager-0")
        standby.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * 512)), 0)
        standby.aio_disconnect()
        time.sleep(0.5)
        # Closes the socket.
        del standby
        owner.pwrite(b"b" * 512, 0)
        cluster.control("start", "manager-0")
        cluster.wait_until_ready()
        time.sleep(3)
        assert owner.pread(512, 0) == b"b" * 512
