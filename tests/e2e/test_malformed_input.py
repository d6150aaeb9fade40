"""Malformed NBD and cluster messages get a clear error and harm no other disk."""

import contextlib
import errno
import os
import socket
import ssl
import struct

import nbd
import pytest
from local_cluster import connect_nbd, connect_tls, get_socket_path
from wire_client import (
    CLIENT_TYPE,
    CONTROL_TYPE,
    FRAME_HEADER,
    WIRE_VERSION,
    WireClient,
    encode_frame,
)

CLIENT_FLAGS = struct.pack(">I", 3)
HANDSHAKE = CLIENT_FLAGS + b"IHAVEOPT" + struct.pack(">II", 1, 0)
# A manager keeps one connection for each name, so a running agent would replace the test's.
STOPPED_HOST = "host-1"
with_malformed_frames = pytest.mark.parametrize(
    "data, message",
    [
        (FRAME_HEADER.pack(1, 999, CLIENT_TYPE, 0, 0, 0), "version 999"),
        (FRAME_HEADER.pack(1, WIRE_VERSION, CLIENT_TYPE, 0xFFFFFFFF, 0, 0), "4294967295"),
        (FRAME_HEADER.pack(1, WIRE_VERSION, CLIENT_TYPE, 64, 0, 0) + bytes(64), "checksum"),
    ],
    ids=["version", "length", "checksum"],
)


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    cluster = start_module_cluster(servers=3, managers=2, etcd=1)
    cluster.control("stop", STOPPED_HOST)
    return cluster


@pytest.fixture(scope="module")
def uri(shared_cluster):
    return shared_cluster.create_attached_disk("target", size="1G")


@pytest.fixture(scope="module")
def other_disk(shared_cluster):
    with connect_nbd(shared_cluster.create_attached_disk("other")) as handle:
        yield handle


@pytest.fixture(autouse=True)
def check_other_disk(shared_cluster, other_disk):
    """The other disk keeps its connection and its data, and every process keeps running."""
    data = os.urandom(1 << 20)
    other_disk.pwrite(data, 0)
    yield
    assert other_disk.pread(len(data), 0) == data
    nodes = shared_cluster.list_nodes()
    assert [node["name"] for node in nodes if node["state"] != "running"] == [STOPPED_HOST]


def encode_write_header(length):
    return struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, length)


def connect_as_stopped_host(cluster, node):
    role, index = node.split("-")
    context = cluster.create_tls_context(STOPPED_HOST)
    return WireClient(connect_tls(cluster, f"{role}s", "address", context, int(index)))


def connect_unix(uri):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(get_socket_path(uri))
    return connection


def send_and_wait_for_close(connection, data):
    connection.settimeout(60)
    with connection, contextlib.suppress(ConnectionError, ssl.SSLEOFError):
        connection.sendall(data)
        while connection.recv(65536):
            pass


@pytest.mark.parametrize(
    "data, message",
    [
        (b"GET / HTTP/1.1\r\n", "client flags 0x47455420"),
        (CLIENT_FLAGS + bytes(16), "option magic 0x0"),
        (CLIENT_FLAGS + b"IHAVEOPT" + b"\xff" * 8, "option length 4294967295 exceeds"),
        (CLIENT_FLAGS + (b"IHAVEOPT" + struct.pack(">II", 3, 0)) * 1000, "option count exceeds"),
        (HANDSHAKE + b"\1" * 28, "request magic 0x1010101"),
        (HANDSHAKE + encode_write_header(0xFFFFFE00), "write length 4294966784 exceeds"),
    ],
    ids=["flags", "option_magic", "option_length", "option_count", "request_magic", "write_length"],
)
def test_malformed_nbd_stream_is_closed_with_a_logged_cause(shared_cluster, uri, data, message):
    with shared_cluster.expect_log_message("host-0", message):
        send_and_wait_for_close(connect_unix(uri), data)


@pytest.mark.parametrize(
    "method, arguments, expected_errno",
    [
        ("pread", (512, 1), errno.EINVAL),
        ("pread", (512, 1 << 30), errno.EINVAL),
        ("pread", (33 << 20, 0), errno.EINVAL),
        ("pwrite", (bytes(100), 0), errno.EINVAL),
        ("pwrite", (bytes(512), 1 << 30), errno.ENOSPC),
        ("trim", (0, 0), errno.EINVAL),
        ("trim", (4096, 100), errno.EINVAL),
        ("zero", (0, 0), errno.EINVAL),
        ("zero", (0xFFFFFE00, (1 << 64) - 512), errno.ENOSPC),
    ],
)
def test_invalid_request_fails_and_keeps_the_connection(uri, method, arguments, expected_errno):
    with connect_nbd(uri) as handle:
        handle.set_strict_mode(0)
        with pytest.raises(nbd.Error) as error:
            getattr(handle, method)(*arguments)
        assert error.value.errnum == expected_errno
        assert handle.pread(512, 0) == bytes(512)


def test_write_with_a_truncated_payload_changes_nothing(uri):
    with connect_unix(uri) as connection:
        connection.sendall(HANDSHAKE + encode_write_header(8192) + b"x" * 4096)
        connection.shutdown(socket.SHUT_WR)
        while connection.recv(4096):
            pass
    with connect_nbd(uri) as handle:
        assert handle.pread(8192, 0) == bytes(8192)


@pytest.mark.parametrize("node", ["server-0", "coordinator-0", "manager-0", "manager-1"])
@with_malformed_frames
def test_malformed_frame_is_closed_with_a_logged_cause(shared_cluster, node, data, message):
    """One of the managers follows, and the frame precedes the other's greeting."""
    with shared_cluster.expect_log_message(node, f"{STOPPED_HOST}.*{message}"):
        send_and_wait_for_close(connect_as_stopped_host(shared_cluster, node).connection, data)


@with_malformed_frames
def test_leader_logs_a_malformed_frame_after_its_greeting(shared_cluster, data, message):
    leader = shared_cluster.get_status()["leader"]
    with shared_cluster.expect_log_message(leader, f"{STOPPED_HOST}.*{message}"):
        client = connect_as_stopped_host(shared_cluster, leader)
        client.receive_frame(CONTROL_TYPE)
        send_and_wait_for_close(client.connection, data)


def encode_empty_elements(tag):
    """Returns the field `tag`, a message whose field 2 has a million empty elements."""
    return tag + b"\x80\x80\x80\x01" + b"\x12\0" * (1 << 20)


def test_message_with_too_many_elements_is_refused(shared_cluster):
    ledger_tag, attachment_update_tag = b"\xf2\x15", b"\x2a"
    frame = encode_frame(CLIENT_TYPE, encode_empty_elements(ledger_tag))
    with shared_cluster.expect_log_message("server-0", f"{STOPPED_HOST}.*too many elements"):
        client = connect_as_stopped_host(shared_cluster, "server-0")
        send_and_wait_for_close(client.connection, frame)
    frame = encode_frame(CONTROL_TYPE, encode_empty_elements(attachment_update_tag))
    leader = shared_cluster.get_status()["leader"]
    with shared_cluster.expect_log_message(leader, f"{STOPPED_HOST}.*too many elements"):
        client = connect_as_stopped_host(shared_cluster, leader)
        client.receive_frame(CONTROL_TYPE)
        send_and_wait_for_close(client.connection, frame)


def test_server_closes_the_connection_of_a_viewer(shared_cluster):
    context = shared_cluster.create_tls_context("viewer")
    with shared_cluster.expect_log_message("server-0", "viewer.*only the REST API"):
        client = WireClient(connect_tls(shared_cluster, "servers", "address", context, 0))
        send_and_wait_for_close(client.connection, b"")


@pytest.mark.parametrize("node", ["manager-0", "manager-1"])
def test_second_connection_with_one_identity_replaces_the_first(shared_cluster, node):
    with shared_cluster.expect_log_message(node, f"{STOPPED_HOST} replaced .* two processes"):
        first = connect_as_stopped_host(shared_cluster, node)
        first.receive_frame(CONTROL_TYPE)
        second = connect_as_stopped_host(shared_cluster, node)
        send_and_wait_for_close(first.connection, b"")
        second.receive_frame(CONTROL_TYPE)
