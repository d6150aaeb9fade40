#!/usr/bin/python3
"""A restore after a crash of the storage machines during a drain loses acknowledged writes (O27,
B1).

Servers save a map that moves a group only 1 s after they have begun to use it. If all servers crash
and etcd loses its data in that second, `metadata restore` takes the older saved map. It names as
complete the servers that had left the group and have missed its later writes.

By default two servers are drained together. --drain-count 1 drains one.
--control crashes the same processes but keeps etcd's data, so that no restore is needed.
"""

import collections
import os
import signal
import struct
import time

import nbd

from agent_pool import run_main
from operator_pool import Cluster

STRIPE_BYTES = 64 << 10
STRIPE_COUNT = 480
MAX_ATTEMPT_COUNT = 6
TIME_LIMIT_SECONDS = 180
READ_TIMEOUT_SECONDS = 30
# A server drops its copy of a group 30 s after it has left that group.
COPY_RETENTION_SECONDS = 35
SECTOR_BYTES = 512
QUEUE_DEPTH = 8


def connect_nbd(path):
    handle = nbd.NBD()
    handle.connect_unix(path)
    return handle


def write_versions(handle, acknowledged, is_done):
    """Writes a rising version to each stripe in turn, and returns with no write in flight."""
    pending = collections.deque()
    version = max(acknowledged)
    while pending or not is_done():
        while len(pending) < QUEUE_DEPTH and not is_done():
            version += 1
            data = bytearray(struct.pack("<Q", version).ljust(SECTOR_BYTES))
            offset = version % STRIPE_COUNT * STRIPE_BYTES
            pending.append((handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset), version))
        if pending:
            cookie, completed_version = pending.popleft()
            while not handle.aio_command_completed(cookie):
                handle.poll(1000)
            acknowledged[completed_version % STRIPE_COUNT] = completed_version


def start_reads(handle):
    buffers = [nbd.Buffer(SECTOR_BYTES) for _ in range(STRIPE_COUNT)]
    return [
        (handle.aio_pread(buffer, index * STRIPE_BYTES), buffer)
        for index, buffer in enumerate(buffers)
    ]


def check_reads(handle, reads, acknowledged):
    """Returns the numbers of stale reads and of reads that timed out."""
    deadline = time.monotonic() + READ_TIMEOUT_SECONDS
    while handle.aio_in_flight() > 0 and time.monotonic() < deadline:
        handle.poll(200)
    stale_count = timeout_count = 0
    for (cookie, buffer), version in zip(reads, acknowledged):
        if not handle.aio_command_completed(cookie):
            timeout_count += 1
        elif struct.unpack_from("<Q", buffer.to_bytearray())[0] != version:
            stale_count += 1
    return stale_count, timeout_count


def run_attempt(arguments):
    """Returns a Counter of the reads that were stale at first, stayed stale, or timed out."""
    with Cluster(servers=5, hosts=1) as cluster:
        cluster.run("disk", "create", "db", "--size", STRIPE_COUNT * STRIPE_BYTES)
        handle = connect_nbd(cluster.attach_disk("db", "host-0"))
        acknowledged = [0] * STRIPE_COUNT
        write_versions(handle, acknowledged, lambda: all(acknowledged))
        cluster.back_up_metadata()
        servers = cluster.list_names("server", "servers")
        crashed_nodes = servers + ["etcd-0", "manager-0"]
        nodes = cluster.run_json("cluster", "ps", "--dir", cluster.directory)
        process_ids = [node["pid"] for node in nodes if node["name"] in crashed_nodes]

        initial_count = cluster.run_json("server", "show", "server-0")["group_count"]
        for name in servers[: arguments.drain_count]:
            cluster.run("server", "drain", name)
        deadline = time.monotonic() + 90
        is_moving = False
        while not is_moving and time.monotonic() < deadline:
            group_count = cluster.run_json("server", "show", "server-0")["group_count"]
            is_moving = group_count < initial_count
            end_time = time.monotonic() + (0.15 if is_moving else 0.02)
            write_versions(handle, acknowledged, lambda: time.monotonic() > end_time)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        cluster.control("kill", *crashed_nodes)

        reads = start_reads(handle)
        for _ in range(STRIPE_COUNT):
            handle.poll(1)
        cluster.control("start", *servers)
        if arguments.control:
            cluster.control("start", "etcd-0", "manager-0")
        else:
            cluster.erase_etcd()
            cluster.run("metadata", "restore", cluster.backup_path)
            cluster.start_managers()
        early_count, timeout_count = check_reads(handle, reads, acknowledged)
        cluster.run("wait", "--timeout", 30)
        if early_count > 0:
            time.sleep(COPY_RETENTION_SECONDS)
        for name in servers[: arguments.drain_count]:
            cluster.run("server", "drain", name, "--wait")
        final_count = 0
        if timeout_count == 0:
            final_count, timeout_count = check_reads(handle, start_reads(handle), acknowledged)
        counts = collections.Counter(stale=early_count, lost=final_count, timeout=timeout_count)
        print(f"{dict(counts)}; problems: {cluster.get_status()['problems']}")
        return counts


def run_test(arguments):
    counts = collections.Counter()
    deadline = time.monotonic() + TIME_LIMIT_SECONDS
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        counts += run_attempt(arguments)
        if counts["lost"] > 0 or time.monotonic() > deadline:
            break
    return (
        counts.total() > 0,
        (
            f"expected the last acknowledged write in each of {STRIPE_COUNT} sectors, got"
            f" {counts['stale']} stale reads after the restart, {counts['lost']} writes lost for"
            f" good and {counts['timeout']} reads over {READ_TIMEOUT_SECONDS} s, in"
            f" {attempt_count} attempts"
        ),
    )


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument("--drain-count", type=int, choices=[1, 2], default=2),
)
