"""An NBD client that runs one disk's workload on one host and logs every request.

Log lines, with times from the monotonic clock:

    S ID OPERATION OFFSET LENGTH ARRIVAL START       written before the request is sent
    C ID OUTCOME EARLIEST_END END [SECTOR VALUE]...  the reply arrived between the two times
    L START END                                      this process ran late

The upper bits of an ID identify the connection. A write stores its ID as the sectors' value.
"""

import errno
import functools
import math
import os
import random
import select
import time
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any, TextIO

import nbd

from audit.disks import SECTOR_BYTES, Disk
from audit.history import CONNECTION_SHIFT, Operation, Outcome
from audit.payload import decode_sectors, encode_sectors

POLL_TIMEOUT = 0.01
LAG_THRESHOLD = 0.05
CONNECT_PERIOD = 0.05
# Unreserved paced disks send bursts, so that requests overlap at a low mean rate.
BURST_LENGTH = 6
MAX_BACKLOG_SECONDS = 1.0
READ_BACK_LENGTH = 128


@dataclass(frozen=True)
class Request:
    operation: Operation
    offset: int
    length: int


def generate_request(disk: Disk, generator: random.Random) -> Request:
    """Half of the requests go to the first eighth of the disk."""
    length = generator.randint(1, disk.max_length // disk.alignment) * disk.alignment
    last_offset = disk.sector_count - length
    if generator.random() < 0.5:
        last_offset //= 8
    offset = generator.randrange(0, last_offset + 1, disk.alignment)
    if generator.random() < disk.read_fraction:
        return Request(Operation.READ, offset, length)
    if generator.random() < disk.zero_fraction:
        return Request(generator.choice((Operation.ZERO, Operation.TRIM)), offset, length)
    return Request(Operation.WRITE, offset, length)


class Connection:
    """One NBD connection. Its methods raise nbd.Error or ConnectionError once it is lost."""

    def __init__(self, disk: Disk, socket_path: str, log: TextIO) -> None:
        self.disk = disk
        self.log = log
        self.handle = nbd.NBD()
        self.handle.connect_unix(socket_path)
        self.next_id = random.SystemRandom().randrange(1, 1 << 36) << CONNECTION_SHIFT
        self.pending: dict[int, tuple[Request, Any]] = {}
        self.replies: list[tuple[int, int, float]] = []
        self.has_reply = False
        self.socket_empty_time = self.poll_time = time.monotonic()

    def submit_request(self, request: Request, arrival_time: float) -> None:
        request_id = self.next_id
        self.next_id += 1
        self.log.write(
            f"S {request_id} {request.operation:d} {request.offset} {request.length}"
            f" {arrival_time:.6f} {time.monotonic():.6f}\n"
        )
        self.log.flush()
        callback = functools.partial(self.store_reply, self.replies, request_id)
        byte_offset, byte_count = request.offset * SECTOR_BYTES, request.length * SECTOR_BYTES
        buffer = bytearray(byte_count) if request.operation == Operation.READ else None
        self.pending[request_id] = (request, buffer)
        if request.operation == Operation.READ:
            self.handle.aio_pread(buffer, byte_offset, callback)
        elif request.operation == Operation.WRITE:
            data = encode_sectors(self.disk.name, request.offset, request.length, request_id)
            self.handle.aio_pwrite(data, byte_offset, callback)
        elif request.operation == Operation.ZERO:
            self.handle.aio_zero(byte_count, byte_offset, callback)
        else:
            self.handle.aio_trim(byte_count, byte_offset, callback)

    @staticmethod
    def store_reply(replies: list[tuple[int, int, float]], request_id: int, error: Any) -> int:
        """Holds no reference to the connection, whose destruction must close the socket."""
        replies.append((request_id, error.value, time.monotonic()))
        return 1

    def poll_socket(self, timeout: float) -> None:
        now = time.monotonic()
        if now - self.poll_time > LAG_THRESHOLD:
            self.log.write(f"L {self.poll_time:.6f} {now:.6f}\n")
        self.poll_time = now
        if not select.select([self.handle.aio_get_fd()], [], [], 0)[0]:
            self.socket_empty_time = now
        self.handle.poll(math.ceil(timeout * 1000))
        self.log_replies()
        if self.handle.aio_is_dead() or self.handle.aio_is_closed():
            raise ConnectionResetError(f"disk {self.disk.name}: the agent closed the connection")

    def log_replies(self) -> None:
        for request_id, error, end_time in self.replies:
            request, buffer = self.pending.pop(request_id)
            self.has_reply = True
            outcome = {0: Outcome.OK, errno.ENOTCONN: Outcome.LOST}.get(error, Outcome.ERROR)
            runs = []
            if outcome == Outcome.OK and request.operation == Operation.READ:
                runs = decode_sectors(self.disk.name, request.offset, buffer)
            suffix = "".join(f" {sector} {value}" for sector, value in runs)
            self.log.write(
                f"C {request_id} {outcome:d} {self.socket_empty_time:.6f} {end_time:.6f}{suffix}\n"
            )
        self.replies.clear()

    def close_socket(self, pending_outcome: Outcome) -> None:
        self.log_replies()
        del self.handle
        now = time.monotonic()
        for request_id in self.pending:
            self.log.write(f"C {request_id} {pending_outcome:d} {now:.6f} {now:.6f}\n")
        self.log.flush()


def run_workload(connection: Connection, generator: random.Random, stop: Event) -> None:
    """Returns when `stop` is set or a reconnection is due, with requests in flight."""
    disk = connection.disk
    arrival_time = time.monotonic()
    deadline = math.inf
    if disk.reconnect_period:
        deadline = arrival_time + generator.expovariate(1 / disk.reconnect_period)
    while not stop.is_set():
        now = time.monotonic()
        arrival_time = max(arrival_time, now - MAX_BACKLOG_SECONDS) if disk.request_rate else now
        is_idle = disk.idle_period > 0 and now // disk.idle_period % 2 == 1
        while not is_idle and len(connection.pending) < disk.queue_depth and arrival_time <= now:
            connection.submit_request(generate_request(disk, generator), arrival_time)
            if disk.request_rate and disk.reservation:
                arrival_time += 1 / disk.request_rate
            elif disk.request_rate and generator.randrange(BURST_LENGTH) == 0:
                arrival_time += BURST_LENGTH / disk.request_rate
        if now > deadline and len(connection.pending) > 1 and connection.has_reply:
            return
        timeout = arrival_time - now if arrival_time > now else POLL_TIMEOUT
        connection.poll_socket(min(timeout, POLL_TIMEOUT))


def read_whole_disk(connection: Connection) -> None:
    disk = connection.disk
    for offset in range(0, disk.sector_count, READ_BACK_LENGTH):
        while len(connection.pending) >= disk.queue_depth:
            connection.poll_socket(POLL_TIMEOUT)
        length = min(READ_BACK_LENGTH, disk.sector_count - offset)
        connection.submit_request(Request(Operation.READ, offset, length), time.monotonic())
    while connection.pending:
        connection.poll_socket(POLL_TIMEOUT)


def find_socket(disk: Disk, socket_directory: Path) -> Path:
    """Returns the socket of the disk's latest export. A lost state file can leave older ones."""
    paths = socket_directory.glob(f"{disk.name}.*-*.sock")
    return max(paths, key=lambda path: int(path.stem.rpartition("-")[2], 16))


def run_client(disk: Disk, socket_directory: Path, log_path: Path, stop: Event) -> None:
    """Uses the disk whenever this host exports it. After `stop`, reads it back and returns."""
    # Linux divides a busy machine's CPU time among sessions, and would starve clients in one.
    os.setsid()
    generator = random.Random()
    with log_path.open("a") as log:
        while not stop.is_set():
            try:
                connection = Connection(disk, str(find_socket(disk, socket_directory)), log)
            except (nbd.Error, ValueError, FileNotFoundError):
                time.sleep(CONNECT_PERIOD)
                continue
            try:
                run_workload(connection, generator, stop)
                if stop.is_set():
                    read_whole_disk(connection)
                connection.close_socket(Outcome.ABANDONED)
            except (nbd.Error, ConnectionError):
                connection.close_socket(Outcome.LOST)
