"""A client that runs one disk's workload on one host and logs every request.

Log lines, with times from the monotonic clock:

    S ID OPERATION OFFSET LENGTH ARRIVAL START       written before the request is sent
    C ID OUTCOME EARLIEST_END END [SECTOR VALUE]...  the reply arrived between the two times
    R ID PREVIOUS_ID                                 the request repeats a lost one, as in QEMU
    L START END                                      this process ran late
    V TIME MESSAGE                                   the agent violated the virtio specification

The upper bits of an ID identify the connection. A write stores its ID as the sectors' value.
"""

import math
import os
import random
import time
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import TextIO

from audit.disks import SECTOR_BYTES, Disk
from audit.history import CONNECTION_SHIFT, Operation, Outcome
from audit.nbd_transport import NBD_SUFFIX, NbdTransport
from audit.payload import decode_sectors, encode_sectors
from audit.transport import CONNECT_PERIOD, Transport, find_socket
from audit.vhost_user_transport import (
    VHOST_USER_SUFFIX,
    SpecificationError,
    VhostUserTransport,
    load_library,
)

POLL_TIMEOUT = 0.01
LAG_THRESHOLD = 0.05
# Unreserved paced disks send bursts, so that requests overlap at a low mean rate.
BURST_LENGTH = 6
MAX_BACKLOG_SECONDS = 1.0
READ_BACK_LENGTH = 128
PROTOCOLS = ("nbd", "vhost-user")


@dataclass(frozen=True)
class ClientOptions:
    # Each connection uses one of these at random.
    protocols: tuple[str, ...]
    vhost_user_library: Path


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
    """Logs the requests of one transport. Its methods raise ConnectionError once they are lost."""

    def __init__(self, disk: Disk, transport: Transport, log: TextIO) -> None:
        self.disk = disk
        self.transport = transport
        self.log = log
        self.next_id = random.SystemRandom().randrange(1, 1 << 36) << CONNECTION_SHIFT
        self.pending: dict[int, Request] = {}
        self.has_reply = False
        self.no_input_time = self.poll_time = time.monotonic()

    def submit_request(self, request: Request, arrival_time: float) -> None:
        request_id = self.next_id
        self.next_id += 1
        self.log.write(
            f"S {request_id} {request.operation:d} {request.offset} {request.length}"
            f" {arrival_time:.6f} {time.monotonic():.6f}\n"
        )
        self.log.flush()
        self.pending[request_id] = request
        data = None
        if request.operation == Operation.WRITE:
            data = encode_sectors(self.disk.name, request.offset, request.length, request_id)
        byte_offset, byte_count = request.offset * SECTOR_BYTES, request.length * SECTOR_BYTES
        self.transport.submit_request(request_id, request.operation, byte_offset, byte_count, data)

    def resend_writes(self, previous: "Connection") -> None:
        """Repeats the modifications that `previous` lost, if both connections use NBD."""
        if all(isinstance(item.transport, NbdTransport) for item in (self, previous)):
            for previous_id, request in previous.pending.items():
                if request.operation != Operation.READ:
                    self.log.write(f"R {self.next_id} {previous_id}\n")
                    self.submit_request(request, time.monotonic())

    def poll_replies(self, timeout: float) -> None:
        now = time.monotonic()
        if now - self.poll_time > LAG_THRESHOLD:
            self.log.write(f"L {self.poll_time:.6f} {now:.6f}\n")
        self.poll_time = now
        if not self.transport.has_input():
            self.no_input_time = now
        self.transport.poll_replies(timeout)
        self.log_replies()

    def log_replies(self) -> None:
        for reply in self.transport.replies:
            request = self.pending.pop(reply.request_id)
            self.has_reply = True
            runs = []
            if reply.outcome == Outcome.OK and request.operation == Operation.READ:
                runs = decode_sectors(self.disk.name, request.offset, reply.data)
            suffix = "".join(f" {sector} {value}" for sector, value in runs)
            self.log.write(
                f"C {reply.request_id} {reply.outcome:d} {self.no_input_time:.6f}"
                f" {reply.time:.6f}{suffix}\n"
            )
        self.transport.replies.clear()

    def close_socket(self, pending_outcome: Outcome) -> None:
        self.log_replies()
        self.transport.close_socket()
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
        connection.poll_replies(min(timeout, POLL_TIMEOUT))


def read_whole_disk(connection: Connection) -> None:
    disk = connection.disk
    for offset in range(0, disk.sector_count, READ_BACK_LENGTH):
        while len(connection.pending) >= disk.queue_depth:
            connection.poll_replies(POLL_TIMEOUT)
        length = min(READ_BACK_LENGTH, disk.sector_count - offset)
        connection.submit_request(Request(Operation.READ, offset, length), time.monotonic())
    while connection.pending:
        connection.poll_replies(POLL_TIMEOUT)


def open_transport(disk: Disk, socket_directory: Path, options: ClientOptions) -> Transport:
    is_nbd = random.choice(options.protocols) == "nbd"
    suffix = NBD_SUFFIX if is_nbd else VHOST_USER_SUFFIX
    path = find_socket(disk, socket_directory, suffix)
    if path is None:
        raise ConnectionRefusedError(f"disk {disk.name}: no socket in '{socket_directory}'")
    if is_nbd:
        return NbdTransport(path)
    return VhostUserTransport(
        load_library(options.vhost_user_library),
        path,
        disk.queue_depth,
        max(disk.max_length, READ_BACK_LENGTH) * SECTOR_BYTES,
        # The socket of a disk that has moved never returns.
        should_reconnect=lambda: not disk.movable
        or find_socket(disk, socket_directory, suffix) == path,
    )


def run_client(
    disk: Disk, socket_directory: Path, options: ClientOptions, log_path: Path, stop: Event
) -> None:
    """Uses the disk whenever this host exports it. After `stop`, reads it back and returns."""
    # Linux divides a busy machine's CPU time among sessions, and would starve clients in one.
    os.setsid()
    generator = random.Random()
    lost_connection = None
    with log_path.open("a") as log:
        while not stop.is_set():
            try:
                connection = Connection(disk, open_transport(disk, socket_directory, options), log)
            except ConnectionError:
                time.sleep(CONNECT_PERIOD)
                continue
            previous, lost_connection = lost_connection, None
            try:
                # The other lost writes stay in doubt. A disk that moves may have had another owner.
                if previous and not disk.movable and generator.random() < 0.5:
                    connection.resend_writes(previous)
                run_workload(connection, generator, stop)
                if stop.is_set():
                    read_whole_disk(connection)
                connection.close_socket(Outcome.ABANDONED)
            except ConnectionError:
                connection.close_socket(Outcome.LOST)
                lost_connection = connection
            except SpecificationError as error:
                log.write(f"V {time.monotonic():.6f} {error}\n")
                connection.close_socket(Outcome.ABANDONED)
