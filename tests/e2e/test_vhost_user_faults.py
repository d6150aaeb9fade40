"""A running agent, and a vhost-user front end that misbehaves or meets a full pool."""

import contextlib
import mmap
import os
import select
import socket
import socketserver
import struct
import threading
import time

import pytest
from local_cluster import connect_nbd, wait_until
from test_space import CHUNK_BYTES, SMALL_CLUSTER_OPTIONS, fill_pool, try_write_chunk

SET_FEATURES, SET_MEM_TABLE, SET_LOG_BASE = 2, 5, 6
SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_KICK, GET_QUEUE_NUM = 8, 9, 12, 17
GET_VRING_BASE = 11
FEATURE_LOG_ALL = 1 << 26
QUEUE_SIZE = 8
# Guest addresses. Each part has its own pages.
DESCRIPTORS, AVAILABLE, USED, HEADER, DATA = range(0, 5 * 4096, 4096)
STATUS = HEADER + 16
MEMORY_BYTES = DATA + CHUNK_BYTES
PAYLOAD = b"x" * CHUNK_BYTES


class FrontEnd:
    """One queue, for one request."""

    def __init__(self, socket_path):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(socket_path)
        self.memory_file, self.kick = os.memfd_create("guest"), os.eventfd(0)
        os.ftruncate(self.memory_file, MEMORY_BYTES)
        self.memory = mmap.mmap(self.memory_file, MEMORY_BYTES)
        region = struct.pack("<II4Q", 1, 0, 0, MEMORY_BYTES, 0, 0)
        self.send_message(SET_FEATURES, bytes(8))
        self.send_message(SET_MEM_TABLE, region, self.memory_file)
        self.send_message(SET_VRING_NUM, struct.pack("<II", 0, QUEUE_SIZE))
        self.send_message(SET_VRING_ADDR, struct.pack("<8x3Q8x", DESCRIPTORS, USED, AVAILABLE))
        self.configure_ring()
        self.send_message(SET_VRING_KICK, bytes(8), self.kick)
        self.send_message(GET_QUEUE_NUM, b"")
        assert len(self.socket.recv(20)) == 20

    def configure_ring(self):
        """Runs just before the ring starts."""

    def close(self):
        self.socket.close()
        os.close(self.memory_file)
        os.close(self.kick)

    def send_message(self, message_type, payload, *descriptors):
        header = struct.pack("<III", message_type, 1, len(payload))
        socket.send_fds(self.socket, [header + payload], descriptors)

    def prepare_write(self):
        """The request starts with the next kick."""
        chain = [(HEADER, 16, 1, 1), (DATA, CHUNK_BYTES, 1, 2), (STATUS, 1, 2, 0)]
        for index, descriptor in enumerate(chain):
            struct.pack_into("<QIHH", self.memory, DESCRIPTORS + 16 * index, *descriptor)
        struct.pack_into("<I12xB", self.memory, HEADER, 1, 0xFF)
        self.memory[DATA:] = PAYLOAD

    def start_request(self):
        os.pwrite(self.memory_file, struct.pack("<H", 1), AVAILABLE + 2)
        os.eventfd_write(self.kick, 1)

    def is_complete(self):
        return self.memory[USED + 2] == 1


@contextlib.contextmanager
def connect_front_end(cluster, name):
    socket_path = cluster.attach_disk(name, protocol="vhost-user")
    with contextlib.closing(FrontEnd(socket_path)) as front_end:
        yield front_end


@pytest.mark.parametrize("size", [DATA + 8192, HEADER, USED])
def test_truncated_guest_memory_ends_only_its_connection(shared_cluster, size):
    name = f"truncated-{size}"
    with (
        connect_nbd(shared_cluster.create_attached_disk(name)) as reader,
        connect_front_end(shared_cluster, name) as front_end,
        shared_cluster.expect_log_message("host-0", "its file was truncated"),
    ):
        front_end.prepare_write()
        os.ftruncate(front_end.memory_file, size)
        front_end.start_request()
        assert front_end.socket.recv(1) == b""
        assert not any(reader.pread(CHUNK_BYTES, 0))


@contextlib.contextmanager
def run_refusing_agent(socket_path):
    """Stands for an agent that refuses a transfer at its first message."""

    class RefusingHandler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.recv(1)

    with contextlib.ExitStack() as stack:
        for path in (socket_path, os.path.dirname(socket_path) + "/.exports"):
            os.unlink(path)
            server = stack.enter_context(
                socketserver.ThreadingUnixStreamServer(path, RefusingHandler)
            )
            server.daemon_threads = True
            stack.callback(server.shutdown)
            threading.Thread(target=server.serve_forever).start()
        yield


@pytest.mark.parametrize("is_migrating", [True, False])
def test_connection_outlives_the_agent_while_its_dirty_log_is_unread(start_cluster, is_migrating):
    log_bytes = 3 << 20
    cluster = start_cluster(**SMALL_CLUSTER_OPTIONS)
    cluster.run("disk", "create", "vm", size=1 << 20)
    with (
        connect_front_end(cluster, "vm") as front_end,
        open(os.memfd_create("log"), "wb") as log,
    ):
        os.pwrite(log.fileno(), b"\1", log_bytes - 1)
        front_end.send_message(SET_LOG_BASE, struct.pack("<QQ", log_bytes, 0), log.fileno())
        assert len(front_end.socket.recv(20)) == 20
        front_end.send_message(SET_FEATURES, struct.pack("<Q", FEATURE_LOG_ALL))
        if not is_migrating:
            front_end.send_message(SET_FEATURES, bytes(8))
        front_end.send_message(GET_QUEUE_NUM, b"")
        assert len(front_end.socket.recv(20)) == 20
        cluster.control("kill", "host-0")
        with run_refusing_agent(front_end.socket.getpeername()):
            if is_migrating:
                front_end.send_message(SET_MEM_TABLE, bytes(8))
                assert not select.select([front_end.socket], [], [], 3)[0]
                os.pwrite(log.fileno(), b"\0", log_bytes - 1)
            assert front_end.socket.recv(1) == b""


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_holder_that_answers_a_stop_confirms_the_dirty_log(start_cluster, is_cancelled):
    unread_log_flags = 2 | 8
    cluster = start_cluster(**SMALL_CLUSTER_OPTIONS)
    cluster.run("disk", "create", "vm", size=1 << 20)
    with (
        connect_front_end(cluster, "vm") as front_end,
        open(os.memfd_create("log"), "wb") as log,
    ):
        # The last byte stays unread.
        os.pwrite(log.fileno(), b"\1", 4095)
        front_end.send_message(SET_LOG_BASE, struct.pack("<QQ", 4096, 0), log.fileno())
        assert len(front_end.socket.recv(20)) == 20
        front_end.send_message(SET_FEATURES, struct.pack("<Q", FEATURE_LOG_ALL))
        addresses = struct.pack("<II4Q", 0, 1, DESCRIPTORS, USED, AVAILABLE, USED)
        front_end.send_message(SET_VRING_ADDR, addresses)
        front_end.send_message(GET_QUEUE_NUM, b"")
        assert len(front_end.socket.recv(20)) == 20
        cluster.control("kill", "host-0")
        assert front_end.memory[USED] == unread_log_flags

        front_end.send_message(SET_FEATURES if is_cancelled else GET_VRING_BASE, bytes(8))
        assert bool(front_end.socket.recv(20)) != is_cancelled
        assert front_end.memory[USED] == 0
        assert os.pread(log.fileno(), 1, 0)[0] == 1 << USED // 4096


@pytest.mark.parametrize("is_migrating", [True, False])
def test_next_agent_serves_the_open_connection(start_cluster, is_migrating):
    cluster = start_cluster(**SMALL_CLUSTER_OPTIONS)
    uri = cluster.create_attached_disk("vm")
    with (
        connect_front_end(cluster, "vm") as front_end,
        open(os.memfd_create("log"), "wb") as log,
    ):
        if is_migrating:
            os.pwrite(log.fileno(), b"\1".ljust(4096, b"\0"), 0)
            front_end.send_message(SET_LOG_BASE, struct.pack("<QQ", 4096, 0), log.fileno())
            assert len(front_end.socket.recv(20)) == 20
            front_end.send_message(SET_FEATURES, struct.pack("<Q", FEATURE_LOG_ALL))
            front_end.send_message(GET_QUEUE_NUM, b"")
            assert len(front_end.socket.recv(20)) == 20
        cluster.control("kill", "host-0")
        front_end.prepare_write()
        front_end.start_request()
        cluster.control("start", "host-0")
        wait_until(front_end.is_complete, "the write completes")
        assert not is_migrating or os.pread(log.fileno(), 1, 0) == b"\xff"

        # A third agent continues after the completed request.
        front_end.memory[DATA:] = bytes(CHUNK_BYTES)
        cluster.control("stop", "host-0")
        cluster.control("start", "host-0")
        cluster.wait_until_ready()
        time.sleep(2)
        front_end.send_message(GET_VRING_BASE, bytes(8))
        assert front_end.socket.recv(20)[12:] == struct.pack("<II", 0, 1)
        with connect_nbd(uri) as reader:
            assert reader.pread(CHUNK_BYTES, 0) == PAYLOAD


def test_write_waits_while_the_pool_is_full(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER_OPTIONS)
    uri = cluster.create_attached_disk("vm")
    with connect_nbd(cluster.create_attached_disk("filler")) as filler:
        fill_pool(filler)
        # Every server is then full.
        for offset in range(1 << 29, 1 << 30, 1 << 24):
            try_write_chunk(filler, offset)
        with connect_front_end(cluster, "vm") as front_end, connect_nbd(uri) as reader:
            front_end.prepare_write()
            front_end.start_request()
            time.sleep(3)
            assert not front_end.is_complete()
            filler.trim(1 << 30, 0)
            wait_until(front_end.is_complete, "the write completes")
            assert front_end.memory[STATUS] == 0
            assert reader.pread(CHUNK_BYTES, 0) == PAYLOAD
