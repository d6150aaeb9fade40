"""A client that never reads its replies takes a bounded amount of any node's memory."""

import contextlib
import os
import socket
import struct
from pathlib import Path

import nbd
import pytest
from local_cluster import Cluster, connect_nbd, connect_tls, wait_until
from verified_workload import verify_contents, write_random_contents
from wire_client import WireClient

MIB = 1 << 20
NBD_REQUEST = struct.Struct(">IHHQQI")
NBD_REQUEST_MAGIC = 0x25609513


def read_memory_bytes(cluster: Cluster, node: str, field: str) -> int:
    """field is "VmRSS", or "VmHWM" for its peak."""
    pid = next(entry["pid"] for entry in cluster.list_nodes() if entry["name"] == node)
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) << 10


@pytest.fixture(scope="module")
def cluster(start_module_cluster) -> Cluster:
    return start_module_cluster(servers=3, managers=1, etcd=1, server_iops=0)


def request_large_reads(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    for cookie in range(4):
        os.write(
            handle.aio_get_fd(), NBD_REQUEST.pack(NBD_REQUEST_MAGIC, 0, 0, cookie, 0, 32 * MIB)
        )
    return handle


def test_agent_bounds_its_memory_serves_another_disk_and_returns_the_memory(cluster: Cluster):
    uris = [cluster.create_attached_disk(f"unread-{index}") for index in range(4)]
    for uri in uris:
        write_random_contents(uri, 32 * MIB)
    other_uri = cluster.create_attached_disk("other")
    idle_bytes = read_memory_bytes(cluster, "host-0", "VmRSS")

    def measure_growth(field: str) -> int:
        return read_memory_bytes(cluster, "host-0", field) - idle_bytes

    handles = [request_large_reads(uri) for uri in uris for _ in range(16)]
    wait_until(lambda: measure_growth("VmRSS") > 300 * MIB, "the replies fill the shared memory")
    contents = write_random_contents(other_uri, 32 * MIB)
    with connect_nbd(other_uri) as handle:
        assert handle.pread(32 * MIB, 0) == contents
    assert measure_growth("VmHWM") < 640 * MIB
    handles.clear()
    wait_until(lambda: measure_growth("VmRSS") < 64 * MIB, "the agent returns the memory")
    verify_contents(other_uri, contents)


@pytest.mark.parametrize("section", ["servers", "coordinators"])
def test_least_active_of_a_hosts_many_connections_is_closed(cluster: Cluster, section: str):
    context = cluster.create_tls_context("host-1")
    clients = []
    for _ in range(40):
        clients.append(WireClient(connect_tls(cluster, section, "address", context)))
        if section == "coordinators":
            clients[-1].send_message(forward_request={"server_name": "server-0"})
        clients[-1].fetch_map()
        clients[0].fetch_map()
    with pytest.raises(OSError):
        clients[1].fetch_map()


def test_api_closes_the_oldest_of_many_unread_responses(cluster: Cluster):
    disks = [{"name": f"{index:063}", "size_bytes": MIB} for index in range(5000)]
    assert cluster.send_request("POST", "/v1/bulk/create", {"disks": disks})[0] == 201
    request = b"GET /v1/disks?limit=5000 HTTP/1.1\r\nHost: manager\r\n\r\n"
    with contextlib.ExitStack() as stack:

        def add_client() -> bool:
            connection = connect_tls(
                cluster, "managers", "api_address", cluster.create_tls_context()
            )
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            # The kernel accepts a few responses before one stays in the manager.
            stack.enter_context(connection).sendall(request * 8)
            cluster.wait_until_ready()
            return "unsent responses exceed" in cluster.get_log_path("manager-0").read_text()

        wait_until(add_client, "the manager closes a connection")
    cluster.wait_until_ready()
