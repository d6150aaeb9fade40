"""An NBD connection survives the end of its agent, so its client resends nothing (VM-30)."""

import contextlib
import itertools
import operator
import os
import random
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from local_cluster import FLOWDISK, RELEASED_PROGRAM, get_socket_path, wait_until
from qemu_workload import QemuWorkload
from raw_nbd_client import (
    CLIENT_FLAGS,
    DISCONNECT,
    EXPORT_NAME_OPTION,
    EXPORT_REPLY_BYTES,
    FLUSH,
    READ,
    STRUCTURED_REPLY_OPTION,
    WRITE,
    RawNbdClient,
    encode_option,
    encode_request,
)
from socket_holder import find_agent, find_holder

MIB = 1 << 20
SECTOR_BYTES = 512
POOL_OPTIONS = {"servers": 3, "hosts": 1, "managers": 1, "etcd": 1, "server_iops": 0}
KILL_COUNT = int(os.environ.get("FLOWDISK_KILL_COUNT", "40"))
DISK_NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def pool(start_module_cluster):
    return start_module_cluster(**POOL_OPTIONS)


def create_disk(cluster, **policy):
    """Returns the name and the path of the NBD socket."""
    name = f"disk-{next(DISK_NUMBERS)}"
    return name, get_socket_path(cluster.create_attached_disk(name, size="64M", **policy))


def restart_agent(cluster, action="kill"):
    cluster.control(action, "host-0")
    cluster.control("start", "host-0")


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@contextlib.contextmanager
def pause_servers(cluster):
    cluster.control("pause", *cluster.list_node_names("server"))
    try:
        yield
    finally:
        cluster.control("resume", *cluster.list_node_names("server"))


@pytest.mark.parametrize("action", ["stop", "kill"])
def test_connection_continues_within_any_message(pool, action):
    payload = random.randbytes(MIB)
    messages = [
        CLIENT_FLAGS,
        encode_option(STRUCTURED_REPLY_OPTION),
        encode_option(99, bytes(1000)),
        encode_option(EXPORT_NAME_OPTION),
        encode_request(WRITE, 1, 0, MIB, payload),
        encode_request(READ, 2, 0, MIB),
        encode_request(DISCONNECT, 3),
    ]
    script = b"".join(messages)
    starts = itertools.accumulate(map(len, messages), initial=0)
    cuts = [start + step for start in starts for step in (0, 2)][:-2] + [500, MIB // 2]

    def receive_all(client):
        return b"".join(iter(lambda: client.socket.recv(MIB), b""))

    with contextlib.ExitStack() as stack:
        reference, *clients = (
            stack.enter_context(RawNbdClient(create_disk(pool)[1], should_negotiate=False))
            for _ in range(1 + len(cuts))
        )
        reference.socket.sendall(script)
        expected = receive_all(reference)
        assert expected.endswith(payload) and len(expected) > MIB + EXPORT_REPLY_BYTES
        # Each connection has two restarts, one byte apart.
        for client, cut in zip(clients, cuts, strict=True):
            client.socket.sendall(script[:cut])
        restart_agent(pool, action)
        for client, cut in zip(clients, cuts, strict=True):
            client.socket.sendall(script[cut : cut + 1])
        holder = find_holder(find_agent(pool))
        wait_until(lambda: count_memory_files(holder) == len(clients), "the transfers end")
        restart_agent(pool, action)
        for client, cut in zip(clients, cuts, strict=True):
            client.socket.sendall(script[cut + 1 :])
            is_equal = receive_all(client) == expected
            assert is_equal, f"the replies differ after a restart at byte {cut}"


def test_partial_reply_keeps_its_data_after_a_later_write(pool):
    _, path = create_disk(pool)
    contents = random.randbytes(16 * MIB)
    with RawNbdClient(path) as writer, RawNbdClient(path) as reader:
        writer.write_data(0, contents)
        reader.send_request(READ, 7, 0, len(contents))
        assert reader.receive_cookie() == 7
        data = b""
        for action in ("kill", "stop", "kill"):
            data += reader.receive_bytes(3 * MIB + 1)
            restart_agent(pool, action)
            writer.write_data(0, bytes(len(contents)))
        is_equal = data + reader.receive_bytes(len(contents) - len(data)) == contents
        assert is_equal
        assert reader.read_data(0, SECTOR_BYTES) == bytes(SECTOR_BYTES)


class OrderedWorkload:
    """One connection pipelines overlapping reads and writes, and another one reads.

    Each write fills its sectors with the next version. The writes of a connection run in arrival
    order, so no sector's version decreases. The writer's read must return exactly the acknowledged
    versions. They are those of its earlier writes, unless no server could answer it and it has
    waited for `OVERTAKE_SECONDS` (docs/vms.md).
    """

    SECTOR_COUNT = 2048
    OVERTAKE_SECONDS = 0.4

    def __init__(self, writer, reader):
        self.writer, self.reader = writer, reader
        self.issued = [0] * self.SECTOR_COUNT
        self.acknowledged = [0] * self.SECTOR_COUNT
        self.requests = {}
        self.free_slots = threading.Semaphore(16)
        self.stop_event = threading.Event()
        self.reply_count = self.read_count = 0

    def choose_sectors(self):
        count = random.randint(1, random.choice([2, 16, 16, self.SECTOR_COUNT]))
        first = random.randint(0, random.choice([0, self.SECTOR_COUNT - count]))
        return slice(first, first + count), first * SECTOR_BYTES, count * SECTOR_BYTES

    @staticmethod
    def encode_versions(versions):
        return b"".join(struct.pack("Q", version) * (SECTOR_BYTES // 8) for version in versions)

    def decode_versions(self, data):
        versions = memoryview(data).cast("Q")[:: SECTOR_BYTES // 8].tolist()
        is_intact = self.encode_versions(versions) == data
        assert is_intact, "a read has returned a torn sector"
        return versions

    def send_requests(self):
        for cookie in itertools.count(1):
            assert self.free_slots.acquire(timeout=60)
            if self.stop_event.is_set():
                return self.writer.send_request(DISCONNECT, 0)
            sectors, offset, length = self.choose_sectors()
            (command,) = random.choices([READ, WRITE, FLUSH], [3, 6, 1])
            if command == WRITE:
                self.issued[sectors] = [cookie] * (length // SECTOR_BYTES)
            self.requests[cookie] = command, sectors, self.issued[sectors], time.monotonic()
            data = self.encode_versions(self.issued[sectors]) if command == WRITE else b""
            extent = (0, 0) if command == FLUSH else (offset, length)
            self.writer.send_request(command, cookie, *extent, data)

    def receive_replies(self):
        while self.writer.socket.recv(1, socket.MSG_PEEK):
            command, sectors, versions, start = self.requests.pop(self.writer.receive_cookie())
            if command == READ:
                data = self.writer.receive_bytes(len(versions) * SECTOR_BYTES)
                assert self.decode_versions(data) == self.acknowledged[sectors]
                assert all(map(operator.le, versions, self.acknowledged[sectors]))
                is_in_order = versions == self.acknowledged[sectors]
                assert is_in_order or time.monotonic() - start >= self.OVERTAKE_SECONDS
            elif command == WRITE:
                assert max(self.acknowledged[sectors]) < versions[0]
                self.acknowledged[sectors] = versions
            self.reply_count += 1
            self.free_slots.release()
        assert self.stop_event.is_set() and not self.requests, "the connection has closed"

    def observe_versions(self):
        observed = [0] * self.SECTOR_COUNT
        while not self.stop_event.is_set():
            sectors, offset, length = self.choose_sectors()
            minimums = list(map(max, observed[sectors], self.acknowledged[sectors]))
            versions = self.decode_versions(self.reader.read_data(offset, length))
            for bounds in zip(minimums, versions, self.issued[sectors], strict=True):
                assert bounds[0] <= bounds[1] <= bounds[2], f"the versions are not sorted: {bounds}"
            observed[sectors] = versions
            self.read_count += 1


def test_overlapping_writes_apply_once_and_in_order_through_many_crashes(start_cluster):
    cluster = start_cluster(**POOL_OPTIONS)
    _, path = create_disk(cluster)
    command = [FLOWDISK, "node", "--config", cluster.directory / "nodes/host-0/node.toml"]
    with (
        RawNbdClient(path) as writer,
        RawNbdClient(path) as reader,
        cluster.get_log_path("host-0").open("a") as log,
        ThreadPoolExecutor(3) as executor,
    ):
        workload = OrderedWorkload(writer, reader)
        tasks = (workload.send_requests, workload.receive_replies, workload.observe_versions)
        futures = [executor.submit(task) for task in tasks]

        def wait_for_progress():
            counts = workload.reply_count + 20, workload.read_count + 1
            deadline = time.monotonic() + 30
            while workload.reply_count < counts[0] or workload.read_count < counts[1]:
                assert not [future.result() for future in futures if future.done()]
                assert time.monotonic() < deadline, "timeout after 30 s: I/O continues"
                time.sleep(0.001)

        try:
            wait_for_progress()
            cluster.control("kill", "host-0")
            for index in range(KILL_COUNT):
                with subprocess.Popen(command, stderr=log) as agent:
                    try:
                        if index % 2 == 0:
                            wait_for_progress()
                        else:
                            wait_for_mapping(agent.pid)
                        time.sleep(random.uniform(0, random.choice([0, 0.02])))
                    finally:
                        agent.send_signal(signal.SIGTERM if index % 10 == 0 else signal.SIGKILL)
            cluster.control("start", "host-0")
            wait_for_progress()
        finally:
            workload.stop_event.set()
        for future in futures:
            future.result()
        data = reader.read_data(0, workload.SECTOR_COUNT * SECTOR_BYTES)
        assert workload.decode_versions(data) == workload.issued


def wait_for_mapping(process_id):
    """Returns within the first transfer to the agent, or just after it."""
    deadline = time.monotonic() + 30
    while b"flowdisk-connection" not in Path(f"/proc/{process_id}/maps").read_bytes():
        assert time.monotonic() < deadline, "timeout after 30 s: a transfer begins"


def test_writes_of_a_client_that_ends_during_the_outage_are_not_repeated(pool):
    _, path = create_disk(pool)
    with RawNbdClient(path) as reader, contextlib.ExitStack() as stack:
        writer = stack.enter_context(RawNbdClient(path))
        writer.write_data(0, b"0" * SECTOR_BYTES)
        holder = find_holder(find_agent(pool))
        with pause_servers(pool):
            # The write waits for the read, so the servers never get it from this agent.
            writer.send_request(READ, 1, 0, SECTOR_BYTES)
            writer.send_request(WRITE, 2, 0, SECTOR_BYTES, b"1" * SECTOR_BYTES)
            writer.send_request(FLUSH, 3)
            assert writer.receive_cookie() == 3
            pool.control("kill", "host-0")
        stack.close()
        pool.control("start", "host-0")
        assert reader.read_data(0, SECTOR_BYTES) == b"0" * SECTOR_BYTES
        wait_until(lambda: has_exited(holder), "the previous holder exits")
        assert reader.read_data(0, SECTOR_BYTES) == b"0" * SECTOR_BYTES


def test_replies_that_a_client_reads_after_a_restart_count_against_the_limit(pool):
    limit, unit_bytes = 100, 8192
    _, path = create_disk(pool, limit=limit)
    with RawNbdClient(path) as client:
        # The agent sends this reply, and the client reads it only after the restart.
        client.send_request(READ, 1, 0, 3 * limit * unit_bytes)
        assert select.select([client.socket], [], [], 60)[0]
        holder = find_holder(find_agent(pool))
        restart_agent(pool)
        wait_until(lambda: has_exited(holder), "the transfer ends")
        time.sleep(6)
        assert client.receive_cookie() == 1
        client.receive_bytes(3 * limit * unit_bytes)
        end_time, unit_count = time.monotonic() + 5, 3 * limit
        while client.read_data(0, unit_bytes) and time.monotonic() < end_time:
            unit_count += 1
        assert unit_count <= 5 * limit


def list_memory_files(process):
    links = Path(f"/proc/{process.pid}/fd").iterdir()
    return [link for link in links if "flowdisk-connection" in os.path.realpath(link)]


def count_memory_files(process):
    return len(list_memory_files(process))


def test_memory_and_descriptors_are_freed(start_cluster):
    cluster = start_cluster(**POOL_OPTIONS)
    _, path = create_disk(cluster)
    contents = random.randbytes(32 * MIB)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(RawNbdClient(path)) for _ in range(8)]
        previous_holder = find_holder(find_agent(cluster))
        restart_agent(cluster)
        wait_until(lambda: has_exited(previous_holder), "the previous holder exits")
        agent = find_agent(cluster)
        holder = find_holder(agent)

        def count_file_bytes():
            return sum(link.stat().st_blocks * 512 for link in list_memory_files(holder))

        for client in clients:
            client.write_data(0, contents)
            is_equal = client.read_data(0, len(contents)) == contents
            assert is_equal
            assert count_file_bytes() < 100 * MIB
        assert count_memory_files(holder) == len(clients)
        wait_until(lambda: count_file_bytes() < len(clients) * 100_000, "the memory is freed", 20)
    wait_until(lambda: holder.num_fds() <= 5, "the holder closes its copies")
    maps = Path(f"/proc/{agent.pid}/maps")
    wait_until(lambda: "flowdisk-connection" not in maps.read_text(), "the agent unmaps the files")


def test_detached_disk_closes_its_held_connection(pool):
    name, path = create_disk(pool)
    with RawNbdClient(path) as client:
        pool.control("kill", "host-0")
        assert not select.select([client.socket], [], [], 0.5)[0]
        pool.control("start", "host-0")
        pool.run("disk", "detach", name, force=True)
        assert client.socket.recv(1) == b""


def test_connection_waits_for_an_agent_that_has_lost_its_state(pool):
    _, path = create_disk(pool)
    with RawNbdClient(path) as client:
        client.write_data(0, b"1" * SECTOR_BYTES)
        pool.control("kill", "host-0", "manager-0")
        (pool.get_state_directory("host-0") / "host.state").unlink()
        pool.control("start", "host-0")
        is_closed = bool(select.select([client.socket], [], [], 3)[0])
        pool.control("start", "manager-0")
        assert not is_closed
        assert client.read_data(0, SECTOR_BYTES) == b"1" * SECTOR_BYTES


def test_agent_is_upgraded_and_rolled_back_under_load(start_cluster):
    cluster = start_cluster(RELEASED_PROGRAM, **POOL_OPTIONS)
    uri = cluster.create_attached_disk("vm")
    with QemuWorkload(uri, cluster.directory / "relay.sock") as workload:
        for program in (FLOWDISK, FLOWDISK, RELEASED_PROGRAM, FLOWDISK):
            workload.wait_for_progress()
            holder = find_holder(find_agent(cluster))
            cluster.program = program
            restart_agent(cluster, "stop")
            wait_until(lambda holder=holder: has_exited(holder), "the previous holder exits", 20)
