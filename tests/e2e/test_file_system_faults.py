"""Nodes keep serving while they cannot write their state file or their log."""

import contextlib
import os
import resource
import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import FLOWDISK, Cluster, connect_nbd, get_socket_path, wait_until
from qemu_workload import QemuWorkload
from verified_workload import verify_contents, write_random_contents


@pytest.fixture(scope="module")
def cluster(start_module_cluster) -> Cluster:
    return start_module_cluster(servers=3, managers=1, coordinators=1, etcd=1)


def has_state_problem(cluster: Cluster) -> bool:
    problems = cluster.get_status()["problems"]
    return any(text.startswith("host-0: ") and "host.state" in text for text in problems)


def read_disk_size(uri: str) -> int:
    """Returns 0 if the export refuses the connection."""
    result = subprocess.run(["nbdinfo", "--size", uri], capture_output=True, check=False)
    return int(result.stdout or 0)


def set_file_size_limit(pids: list[int], byte_count: int) -> None:
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def test_nodes_without_a_store_continue_when_every_file_write_fails(cluster: Cluster):
    uri = cluster.create_attached_disk("limited", reservation=500, limit=4000)
    nodes = cluster.list_nodes()
    pids = [node["pid"] for node in nodes if node["role"] in ("host", "coordinator", "manager")]
    with QemuWorkload(uri, cluster.directory / "limited.sock") as workload:
        set_file_size_limit(pids, 0)
        new_uri = cluster.create_attached_disk("new")
        verify_contents(new_uri, write_random_contents(new_uri))
        wait_until(lambda: has_state_problem(cluster), "status names the state file")
        metrics = cluster.send_request("GET", "/metrics")[1]
        assert 'flowdisk_host_state_file_usable{host="host-0"} 0' in metrics
        workload.wait_for_progress()
        set_file_size_limit(pids, resource.RLIM_INFINITY)
        wait_until(lambda: not has_state_problem(cluster), "the state file is written again")
    assert [node["pid"] for node in cluster.list_nodes()] == [node["pid"] for node in nodes]


def test_agent_restarts_without_a_manager_while_it_cannot_save_its_state(cluster: Cluster):
    uri = cluster.create_attached_disk("restarted", limit=4000)
    temporary_path = cluster.get_state_directory("host-0") / "host.state.new"
    with QemuWorkload(uri, cluster.directory / "restarted.sock") as workload:
        cluster.control("kill", "host-0", "manager-0")
        temporary_path.unlink(missing_ok=True)
        temporary_path.mkdir()
        cluster.control("start", "host-0")
        workload.wait_for_progress()
    temporary_path.rmdir()
    cluster.control("start", "manager-0")
    cluster.wait_until_ready()


def test_agent_restarts_with_the_size_that_it_could_not_save(cluster: Cluster):
    uri = cluster.create_attached_disk("resized", size="16M")
    temporary_path = cluster.get_state_directory("host-0") / "host.state.new"
    cluster.control("kill", "host-0")
    temporary_path.unlink(missing_ok=True)
    temporary_path.mkdir()
    cluster.control("start", "host-0")
    cluster.run("disk", "resize", "resized", size="32M")
    wait_until(lambda: read_disk_size(uri) == 32 << 20, "the export has the new size")
    cluster.control("kill", "host-0", "manager-0")
    cluster.control("start", "host-0")
    size = wait_until(lambda: read_disk_size(uri), "the export exists")
    temporary_path.rmdir()
    cluster.control("start", "manager-0")
    cluster.wait_until_ready()
    assert size == 32 << 20


def test_deleted_socket_directory_returns_and_keeps_the_clients(cluster: Cluster):
    uri = cluster.create_attached_disk("connected")
    socket_path = Path(get_socket_path(uri))
    with connect_nbd(uri) as client:
        # A running agent could create a socket again before the directory is removed.
        cluster.control("pause", "host-0")
        shutil.rmtree(socket_path.parent)
        cluster.control("resume", "host-0")
        paths = [socket_path, socket_path.with_name(".exports")]
        wait_until(lambda: all(path.exists() for path in paths), "the sockets exist again")
        client.pwrite(bytes(512), 0)


def test_repeated_attachment_keeps_the_client_of_a_missing_socket(cluster: Cluster):
    uri = cluster.create_attached_disk("blocked")
    socket_path = Path(get_socket_path(uri))
    with connect_nbd(uri) as client:
        cluster.control("pause", "host-0")
        socket_path.unlink()
        socket_path.mkdir()
        cluster.control("resume", "host-0")
        wait_until(
            lambda: cluster.run("disk", "attach", "blocked", host="host-0", check=False).returncode,
            "the attachment reports the missing socket",
        )
        client.pwrite(bytes(512), 0)
    socket_path.rmdir()
    wait_until(socket_path.is_socket, "the socket exists again")


def test_agent_serves_while_its_standard_error_blocks(cluster: Cluster):
    uri = cluster.create_attached_disk("logged", host="host-1")
    contents = write_random_contents(uri)
    cluster.control("stop", "host-1")
    wait_until(lambda: not cluster.get_status()["ready"], "host-1 is disconnected")
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, bytes(4096))
    os.set_blocking(write_end, True)
    config = cluster.get_credentials_directory("host-1") / "node.toml"
    with subprocess.Popen([FLOWDISK, "node", "--config", config], stderr=write_end) as agent:
        try:
            cluster.wait_until_ready()
            verify_contents(uri, contents)
        finally:
            agent.kill()
    os.close(read_end)
    os.close(write_end)
