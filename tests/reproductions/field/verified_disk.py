"""Disks whose contents are compared with a model in memory."""

import os
import time

import nbd
import numpy
from deployed_cluster import Workload

KIB, MIB = 1 << 10, 1 << 20


class ModelDisk:
    """Requests in flight must not overlap. Raises TimeoutError after timeout_seconds without a
    completion."""

    def __init__(self, socket_path, timeout_seconds=40):
        self.timeout_seconds, self.errors, self.longest_stall = timeout_seconds, [], 0
        self.connect_socket(socket_path)
        self.expected = numpy.zeros(self.client.get_size(), numpy.uint8)

    def connect_socket(self, socket_path):
        self.client = nbd.NBD()
        self.client.connect_unix(socket_path)

    def record_completion(self, error):
        if error.value:
            self.errors.append(os.strerror(error.value))
        return 1

    def drain_requests(self, depth=0):
        last_time, last_count = time.monotonic(), self.client.aio_in_flight()
        while last_count > depth:
            self.client.poll(200)
            self.longest_stall = max(self.longest_stall, time.monotonic() - last_time)
            if self.client.aio_in_flight() < last_count:
                last_time, last_count = time.monotonic(), self.client.aio_in_flight()
            if time.monotonic() - last_time > self.timeout_seconds:
                raise TimeoutError(f"no completion for {self.timeout_seconds} s")

    def write_range(self, offset, length):
        data = bytearray(os.urandom(length))
        self.expected[offset : offset + length] = numpy.frombuffer(data, numpy.uint8)
        self.client.aio_pwrite(nbd.Buffer.from_bytearray(data), offset, self.record_completion)
        self.drain_requests(0 if length >= MIB else 16)

    def trim_range(self, offset, length):
        self.expected[offset : offset + length] = 0
        self.client.aio_trim(length, offset, self.record_completion)
        self.drain_requests(32)

    def fill_disk(self, byte_count=None):
        """Stops at the first error, and returns the number of bytes written."""
        for offset in range(0, byte_count or len(self.expected), MIB):
            self.write_range(offset, MIB)
            if self.errors:
                self.trim_range(offset, MIB)
                self.drain_requests()
                return offset
        return byte_count or len(self.expected)

    def read_range(self, offset, length):
        buffer = nbd.Buffer(length)
        self.client.aio_pread(buffer, offset, self.record_completion)
        self.drain_requests()
        return numpy.frombuffer(buffer.to_bytearray(), numpy.uint8)

    def count_wrong_sectors(self, byte_count=None):
        self.drain_requests()
        return sum(
            int(
                (self.read_range(offset, MIB) != self.expected[offset : offset + MIB])
                .reshape(-1, 512)
                .any(1)
                .sum()
            )
            for offset in range(0, byte_count or len(self.expected), MIB)
        )


def create_disk(cluster, name, size, host="host-0"):
    """Returns the path of the NBD socket."""
    cluster.run("disk", "create", name, "--size", size)
    return cluster.attach_disk(name, host)


def start_workload(cluster, host="host-0"):
    return Workload(create_disk(cluster, "load", "16M", host), interval_seconds=0.01)


def finish_workload(workload):
    """Returns (has_failed, summary)."""
    stall = workload.take_longest_stall()
    if not workload.stop_requests():
        return True, "a load whose requests do not complete"
    wrong_count = workload.count_wrong_sectors()
    return (
        bool(workload.failures or wrong_count or stall > 10),
        (
            f"a load with {workload.completion_count} completions,"
            f" {len(workload.failures)} failures {workload.failures[:2]}, {wrong_count} wrong"
            f" sectors and a longest stall of {stall:.1f} s"
        ),
    )
