"""A single-threaded NBD load generator for many connections, and window checks of its record."""

import bisect
import collections
import dataclasses
import heapq
import itertools
import json
import multiprocessing
import os
import random
import resource
import select
import signal
import socket
import struct
import time

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
UNIT_BYTES = 8 * KIB
READ, WRITE, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 3, 4, 6
WINDOW_SECONDS = 5

# `time` is None for a request that had no reply at the end of the run.
Completion = collections.namedtuple("Completion", "time issue_time units length error")


@dataclasses.dataclass
class Job:
    """One connection. It is a closed loop unless `rate` gives its requests per second. A loop with
    `think_seconds` refills its queue that long after the queue has become empty."""

    uri: str
    depth: int = 1
    length: int | tuple = UNIT_BYTES
    command: int | tuple = READ
    start: float = 0
    end: float = float("inf")
    rate: float = 0
    is_poisson: bool = False
    think_seconds: float = 0
    max_count: float = float("inf")
    span: int = 256 * MIB
    offset: int = 0


def receive_exactly(connection, length):
    data = b""
    while len(data) < length:
        if not (part := connection.recv(length - len(data))):
            raise ConnectionError("the server closed the connection during the handshake")
        data += part
    return data


def connect_export(uri):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(30)
    connection.connect(uri.partition("socket=")[2])
    receive_exactly(connection, 18)
    connection.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, 0))
    receive_exactly(connection, 10)
    connection.setblocking(False)
    return connection


class Connection:
    def __init__(self, job, poller):
        self.job, self.poller = job, poller
        self.socket = connect_export(job.uri)
        self.pending, self.record = {}, []
        self.backlog = collections.deque()
        self.output = collections.deque()
        self.header, self.remaining_bytes, self.reply = b"", 0, None
        self.count, self.is_writable, self.is_closed = 0, True, False
        poller.register(self.socket, select.EPOLLIN)

    def fill_queue(self, now, start_time):
        job = self.job
        while (
            len(self.pending) < job.depth
            and self.count < job.max_count
            and (self.backlog if job.rate else now < start_time + job.end)
        ):
            length = random.choice(job.length) if isinstance(job.length, tuple) else job.length
            command = random.choice(job.command) if isinstance(job.command, tuple) else job.command
            offset = job.offset + random.randrange(max(1, job.span // length)) * length
            self.count += 1
            self.pending[self.count] = (
                command,
                length,
                self.backlog.popleft() if job.rate else now,
            )
            header = struct.pack(">IHHQQI", 0x25609513, 0, command, self.count, offset, length)
            self.output.append(
                memoryview(header + b"\xa5" * length if command == WRITE else header)
            )
        self.flush_output()

    def flush_output(self):
        try:
            while self.output and not self.is_closed:
                sent_bytes = self.socket.send(self.output[0])
                if sent_bytes < len(self.output[0]):
                    self.output[0] = self.output[0][sent_bytes:]
                    break
                self.output.popleft()
        except BlockingIOError:
            pass
        except ConnectionError:
            return self.close()
        if self.is_writable != (not self.output) and not self.is_closed:
            self.is_writable = not self.output
            self.poller.modify(
                self.socket, select.EPOLLIN | (select.EPOLLOUT if self.output else 0)
            )

    def close(self):
        if not self.is_closed:
            self.is_closed = True
            self.poller.unregister(self.socket)
            self.record.append(Completion(time.monotonic(), time.monotonic(), 0, 0, -1))

    def receive_replies(self, buffer):
        try:
            size = self.socket.recv_into(buffer)
        except BlockingIOError:
            return
        except ConnectionError:
            size = 0
        if size == 0:
            return self.close()
        now, position = time.monotonic(), 0
        while position < size:
            if self.reply is None:
                part = buffer[position : min(size, position + 16 - len(self.header))]
                self.header += part
                position += len(part)
                if len(self.header) < 16:
                    return
                _, error, cookie = struct.unpack(">IIQ", self.header)
                self.header, self.reply = b"", (cookie, error)
                command, length, _ = self.pending[cookie]
                self.remaining_bytes = length if command == READ and not error else 0
            skipped_bytes = min(self.remaining_bytes, size - position)
            position += skipped_bytes
            self.remaining_bytes -= skipped_bytes
            if self.remaining_bytes == 0:
                (cookie, error), self.reply = self.reply, None
                command, length, issue_time = self.pending.pop(cookie)
                length = length if command in (READ, WRITE) else 0
                units = max(1, -(-length // UNIT_BYTES))
                self.record.append(Completion(now, issue_time, units, length, error))


def run_jobs(jobs, seconds, pipe):
    poller = select.epoll()
    connections = [Connection(job, poller) for job in jobs]
    by_descriptor = {connection.socket.fileno(): connection for connection in connections}
    pipe.send(None)
    start_time = pipe.recv()
    timers = [(start_time + job.start, index) for index, job in enumerate(jobs)]
    heapq.heapify(timers)
    buffer = memoryview(bytearray(MIB))
    while (now := time.monotonic()) < start_time + seconds:
        while timers and timers[0][0] <= now:
            due_time, index = heapq.heappop(timers)
            job = jobs[index]
            if job.rate and due_time < start_time + job.end:
                connections[index].backlog.append(due_time)
                gap = random.expovariate(job.rate) if job.is_poisson else 1 / job.rate
                heapq.heappush(timers, (due_time + gap, index))
            connections[index].fill_queue(now, start_time)
        timeout = min(0.1, max(0, timers[0][0] - time.monotonic())) if timers else 0.1
        for descriptor, events in poller.poll(timeout):
            connection = by_descriptor[descriptor]
            if events & ~select.EPOLLOUT:
                connection.receive_replies(buffer)
            if not connection.job.think_seconds:
                connection.fill_queue(time.monotonic(), start_time)
            elif connection.pending:
                connection.flush_output()
            elif events & select.EPOLLIN:
                due_time = time.monotonic() + connection.job.think_seconds
                heapq.heappush(timers, (due_time, connections.index(connection)))
    for connection in connections:
        for _, length, issue_time in connection.pending.values():
            connection.record.append(Completion(None, issue_time, 0, length, 0))
    pipe.send([[tuple(entry) for entry in connection.record] for connection in connections])


class Load:
    """Runs each list of jobs in a process of its own, from `start_time` for `seconds`."""

    def __init__(self, seconds, *job_lists):
        self.pipes, self.processes = [], []
        for jobs in job_lists:
            pipe, child_pipe = multiprocessing.Pipe()
            process = multiprocessing.Process(
                target=run_jobs, args=(jobs, seconds, child_pipe), daemon=True
            )
            process.start()
            child_pipe.close()
            self.pipes.append(pipe)
            self.processes.append(process)
        for pipe in self.pipes:
            pipe.recv()
        self.start_time = time.monotonic()
        self.end_time = self.start_time + seconds
        for pipe in self.pipes:
            pipe.send(self.start_time)

    def sleep_until(self, seconds):
        time.sleep(max(0, self.start_time + seconds - time.monotonic()))

    def pause_clients(self, list_index):
        os.kill(self.processes[list_index].pid, signal.SIGSTOP)

    def resume_clients(self, list_index):
        os.kill(self.processes[list_index].pid, signal.SIGCONT)

    def collect_records(self):
        """Returns, for each list of jobs, the completions of each job."""
        results = [
            [[Completion(*entry) for entry in record] for record in pipe.recv()]
            for pipe in self.pipes
        ]
        for process in self.processes:
            process.join()
        return results


def list_window_rates(records, start_time, end_time, field="units", step=0.1):
    """Returns the mean of `field` per second in each sliding window, over all `records`."""
    entries = sorted(e for record in records for e in record if e.time and not e.error)
    times = [entry.time for entry in entries]
    sums = [0, *itertools.accumulate(getattr(entry, field) for entry in entries)]
    count = int((end_time - start_time - WINDOW_SECONDS) / step + 1e-6) + 1
    starts = [start_time + index * step for index in range(count)]
    return [
        (sums[bisect.bisect_left(times, t + WINDOW_SECONDS)] - sums[bisect.bisect_left(times, t)])
        / WINDOW_SECONDS
        for t in starts
    ]


def find_longest_stall(record, end_time):
    """Returns the longest time in which a request was pending and none completed."""
    entries = sorted((entry.time or end_time, entry.issue_time) for entry in record)
    oldest_issue_times = list(itertools.accumulate((e[1] for e in reversed(entries)), min))[::-1]
    longest_seconds, previous_time = 0, float("-inf")
    for (completion_time, _), issue_time in zip(entries, oldest_issue_times):
        longest_seconds = max(longest_seconds, completion_time - max(previous_time, issue_time))
        previous_time = completion_time
    return longest_seconds


def raise_descriptor_limit():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def call_api(pool, method, path, body=None, check=True):
    arguments = ["api", method, path]
    if body is not None:
        body_path = pool.root / f"body-{random.getrandbits(64)}.json"
        body_path.write_text(json.dumps(body))
        arguments += ["--data", body_path]
    result = pool.run(*arguments, check=check)
    return json.loads(result.stdout or "null") if result.returncode == 0 else result.stderr


def create_attached_disks(pool, prefix, count, hosts=("host-0",), size=GIB, **fields):
    """Returns the NBD URIs of `count` new disks, which go to `hosts` in turn."""
    names = [f"{prefix}-{index}" for index in range(count)]
    disks = [{"name": name, "size_bytes": size} | fields for name in names]
    call_api(pool, "POST", "/v1/bulk/create", {"disks": disks})
    attachments = [
        {"disk": name, "host": host} for name, host in zip(names, itertools.cycle(hosts))
    ]
    reply = call_api(pool, "POST", "/v1/bulk/attach", {"attachments": attachments})
    return [item["nbd_uri"] for item in reply["items"]]
