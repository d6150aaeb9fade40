"""Standard NBD clients against a running cluster."""

import contextlib
import json
import os
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
from local_cluster import connect_nbd, run_program, wait_until
from socket_holder import find_agent, pause_agent_and_kill_holder

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30


@pytest.fixture
def sparse_image(tmp_path):
    path = tmp_path / "source.raw"
    with path.open("wb") as file:
        for offset, length in [(0, 512), (MIB - 512, 3 * MIB), (40 * MIB + 1536, 9 * MIB)]:
            file.seek(offset)
            file.write(os.urandom(length))
        file.truncate(64 * MIB)
    return path


def list_data_extents(uri):
    extents = json.loads(run_program("nbdinfo", "--map", "--json", uri).stdout)
    return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]


def test_nbdinfo_lists_the_export_and_its_capabilities(shared_cluster):
    uri = shared_cluster.create_attached_disk("info", size="16T")
    info = json.loads(run_program("nbdinfo", "--list", "--json", uri).stdout)
    assert (info["protocol"], info["structured"]) == ("newstyle-fixed", True)
    expected = {
        "export-name": "info",
        "export-size": 16 << 40,
        "contexts": ["base:allocation"],
        "block_size_minimum": 512,
        "block_size_maximum": 32 * MIB,
        "is_read_only": False,
        "can_multi_conn": False,
        **{f"can_{name}": True for name in ["flush", "fua", "trim", "zero", "fast_zero"]},
    }
    [export] = info["exports"]
    assert {key: export[key] for key in expected} == expected


def test_qemu_img_converts_over_old_data_and_compares(shared_cluster, sparse_image, tmp_path):
    uri = shared_cluster.create_attached_disk("convert", size="64M")
    with connect_nbd(uri) as handle:
        handle.pwrite(b"x" * 8 * MIB, 0)
    run_program("qemu-img", "convert", "-n", "-O", "raw", sparse_image, uri)
    run_program("qemu-img", "compare", sparse_image, uri)
    run_program("qemu-img", "convert", "-O", "qcow2", uri, tmp_path / "copy.qcow2")
    run_program("qemu-img", "compare", sparse_image, tmp_path / "copy.qcow2")


def test_nbdcopy_round_trip(shared_cluster, sparse_image, tmp_path):
    uri = shared_cluster.create_attached_disk("copy", size="64M")
    run_program("nbdcopy", "--flush", sparse_image, uri)
    run_program("nbdcopy", uri, tmp_path / "copy.raw")
    run_program("cmp", sparse_image, tmp_path / "copy.raw")


def test_fio_verifies_random_writes_of_mixed_sizes(shared_cluster, tmp_path):
    uri = shared_cluster.create_attached_disk("fio", size="32M")
    options = "--name=verify --ioengine=nbd --rw=randwrite --bsrange=512-128k --iodepth=32"
    options += " --verify=crc32c --verify_fatal=1 --output-format=json --output=result.json"
    run_program("fio", *options.split(), f"--uri={uri}", cwd=tmp_path)
    output = (tmp_path / "result.json").read_text()
    [job] = json.loads(output[output.index("{") :])["jobs"]
    assert job["error"] == 0
    assert job["read"]["io_bytes"] == job["write"]["io_bytes"] >= 32 * MIB


def test_largest_request_at_the_end_of_a_large_disk(shared_cluster):
    data, offset = os.urandom(32 * MIB), (16 << 40) - 32 * MIB - 512
    with connect_nbd(shared_cluster.create_attached_disk("large", size="16T")) as handle:
        handle.pwrite(data, offset, nbd.CMD_FLAG_FUA)
        is_equal = handle.pread(32 * MIB, offset + 512) == data[512:] + bytes(512)
        assert is_equal


def test_block_status_follows_writes_and_trims(shared_cluster):
    uri = shared_cluster.create_attached_disk("extents", size="8G")
    with connect_nbd(uri) as handle:
        handle.pwrite(b"x" * MIB, 5 * GIB)
        handle.trim(300 * KIB, 5 * GIB + 512)
        hole_end = 300 * KIB + 512
        assert list_data_extents(uri) == [(5 * GIB, 512), (5 * GIB + hole_end, MIB - hole_end)]
        handle.zero(4 * GIB - 512, 2 * GIB)
        assert list_data_extents(uri) == []
        assert not any(handle.pread(MIB, 5 * GIB))


def test_older_connection_loses_its_write_access_to_a_newer_writer(shared_cluster):
    uri = shared_cluster.create_attached_disk("writers")
    with connect_nbd(uri) as older, connect_nbd(uri) as newer:
        newer.pread(512, 0)
        older.pwrite(b"a" * 512, 0)
        newer.pwrite(b"b" * 512, 0)
        with pytest.raises(nbd.Error, match="EPERM"):
            older.pwrite(b"c" * 512, 0)
        assert older.pread(512, 0) == b"b" * 512


@pytest.mark.parametrize("queue_depth", [1, 16])
def test_no_window_exceeds_the_limit(shared_cluster, queue_depth):
    """A reply lies between its request's issue and completion, however late the client runs."""
    limit, window_seconds = 200, 5
    budget = limit * window_seconds
    issue_times, completion_times = [], []
    uri = shared_cluster.create_attached_disk(f"limited-{queue_depth}", limit=limit)
    with connect_nbd(uri) as handle:
        for request_count in (budget // 2, 3 * budget // 2):
            # An idle flow earns a burst.
            time.sleep(1)
            for _ in range(request_count // queue_depth):
                issue_times += [time.monotonic()] * queue_depth
                cookies = [handle.aio_pread(nbd.Buffer(512), 0) for _ in range(queue_depth)]
                while cookies := [
                    item for item in cookies if not handle.aio_command_completed(item)
                ]:
                    handle.poll(-1)
                completion_times += [time.monotonic()] * queue_depth
    spans = [end - start for start, end in zip(issue_times, completion_times[budget:])]
    assert min(spans) >= window_seconds


class CyclicWriter:
    """Writes ascending sequence numbers to the blocks of a disk in turn, 16 at a time."""

    BLOCK_SIZE = 24 * KIB
    BLOCK_COUNT = 256

    def __init__(self, uri):
        self.uri = uri
        self.issued_count = 0
        self.acknowledged_count = 0

    def write_until_error(self):
        with connect_nbd(self.uri) as handle, contextlib.suppress(nbd.Error):
            cookies = []
            while True:
                data = struct.pack("<Q", self.issued_count) * (self.BLOCK_SIZE // 8)
                offset = self.issued_count % self.BLOCK_COUNT * self.BLOCK_SIZE
                self.issued_count += 1
                cookies.append(handle.aio_pwrite(data, offset))
                while len(cookies) == 16:
                    handle.poll(-1)
                    while cookies and handle.aio_command_completed(cookies[0]):
                        cookies.pop(0)
                        self.acknowledged_count += 1

    def verify_blocks(self):
        with connect_nbd(self.uri) as handle:
            end = self.acknowledged_count
            for sequence in range(end - self.BLOCK_COUNT, end):
                data = handle.pread(self.BLOCK_SIZE, sequence % self.BLOCK_COUNT * self.BLOCK_SIZE)
                allowed = set(range(sequence, self.issued_count, self.BLOCK_COUNT))
                assert set(memoryview(data).cast("Q")) <= allowed


def test_acknowledged_writes_survive_sigkill_of_every_process(cluster):
    writers = [
        CyclicWriter(cluster.create_attached_disk(f"disk-{index}", host=f"host-{index % 2}"))
        for index in range(4)
    ]
    nodes = cluster.list_node_names()
    with ThreadPoolExecutor(len(writers)) as executor:
        futures = [executor.submit(writer.write_until_error) for writer in writers]
        try:
            wait_until(lambda: all(writer.acknowledged_count > 1000 for writer in writers))
        finally:
            for host in cluster.list_node_names("host"):
                pause_agent_and_kill_holder(find_agent(cluster, host))
            cluster.control("kill", *random.sample(nodes, len(nodes)))
    cluster.control("up")
    for writer, future in zip(writers, futures):
        future.result()
        writer.verify_blocks()
