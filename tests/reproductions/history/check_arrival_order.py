#!/usr/bin/env -S OPENBLAS_NUM_THREADS=1 /usr/bin/python3
"""One connection's overlapping requests keep their order across restarts of the agent (C6, C18).

A client keeps 32 small unaligned reads, writes and trims in flight on 48 sectors that span two
stripes. No server fails, so every read must return exactly the earlier writes, and overlapping
requests must complete in order. A second connection must never see a sector go back.

--protocol nbd|vhost, --seed N, --restarts N and --limit IOPS select the run.
--control restarts no agent.
"""

import collections
import contextlib
import random
import select
import threading
import time

import numpy
from local_pool import LocalPool, get_option, run_script
from transports import NbdTransport, VhostTransport, decode_read, encode_write

FIRST_SECTOR, SECTOR_COUNT, QUEUE_DEPTH, DISK_TAG = 104, 48, 32, 1
Request = collections.namedtuple("Request", "kind sectors values")


def decode_values(first_sector: int, data: bytes) -> numpy.ndarray:
    runs = decode_read(DISK_TAG, first_sector, data)
    return numpy.repeat([run[2] for run in runs], [run[1] - run[0] for run in runs])


class OrderChecker:
    def __init__(self, rng: random.Random) -> None:
        self.rng, self.next_id = rng, 1
        self.values = numpy.zeros(FIRST_SECTOR + SECTOR_COUNT, int)
        # The highest write that each sector is known to have had. Trims do not count.
        self.min_values = self.values.copy()
        self.read_min_values = self.values.copy()
        self.pending: dict[int, Request] = {}
        self.counts: collections.Counter[str] = collections.Counter()

    def report(self, kind: str, message: str) -> None:
        self.counts[kind] += 1
        if self.counts[kind] <= 3:
            print(f"{kind}: {message}")

    def submit_request(self, transport) -> None:
        kind = self.rng.choices(["read", "write", "trim"], [45, 54, 1])[0]
        first = FIRST_SECTOR + self.rng.randrange(SECTOR_COUNT)
        count = min(self.rng.randint(1, self.rng.choice([2, 8, 24])), len(self.values) - first)
        sectors, data = slice(first, first + count), None
        if kind != "read":
            self.values[sectors] = self.next_id * (kind == "write")
        if kind == "write":
            data = encode_write(DISK_TAG, self.next_id, first, count)
        self.pending[self.next_id] = Request(kind, sectors, self.values[sectors].copy())
        transport.submit_request(self.next_id, kind, first, count, data)
        self.next_id += 1

    def check_reply(self, request_id: int, error: int, data: bytes) -> None:
        request = self.pending.pop(request_id)
        self.counts[request.kind] += 1
        if error:
            return self.report("error", f"request {request_id} got errno {error}")
        for other_id, other in self.pending.items():
            overlaps = max(other.sectors.start, request.sectors.start) < min(
                other.sectors.stop, request.sectors.stop
            )
            if other_id < request_id and overlaps and {other.kind, request.kind} != {"read"}:
                kinds = f"{request.kind}_before_{other.kind}"
                self.report(f"reply_of_{kinds}", f"{request_id} completed before {other_id}")
        if request.kind == "write":
            self.min_values[request.sectors] = self.min_values[request.sectors].clip(request_id)
        elif request.kind == "read":
            values = decode_values(request.sectors.start, data)
            if len(wrong := values[values != request.values]):
                is_later = ((wrong > request_id) | (wrong == 0)).all()
                self.report(
                    "read_of_later_write" if is_later else "stale_read",
                    f"read {request_id} expected {request.values}, got {values}",
                )

    def check_other_read(self, data: bytes) -> None:
        values, bounds = decode_values(FIRST_SECTOR, data), self.read_min_values[FIRST_SECTOR:]
        self.counts["other_read"] += 1
        if ((values < bounds) & (values != 0)).any():
            self.report("sector_went_back", f"expected at least {bounds}, got {values}")
        self.min_values[FIRST_SECTOR:] = self.min_values[FIRST_SECTOR:].clip(values)


def restart_agent(pool: LocalPool, rng: random.Random, count: int, is_control: bool) -> None:
    for _ in range(count):
        time.sleep(rng.uniform(0.5, 1.5))
        if not is_control:
            pool.control(rng.choice(["kill", "kill", "stop"]), "host-0")
            pool.control("start", "host-0")
    time.sleep(1)


def main(is_control: bool) -> tuple[bool, str]:
    seed, protocol = get_option("--seed", 1), get_option("--protocol", "nbd")
    checker = OrderChecker(random.Random(seed))
    with LocalPool(server_iops=8000, write_latency_us=3000) as pool:
        pool.run("disk", "create", "vm", "--size", "4M", "--limit", get_option("--limit", 0))
        export = pool.get_json("disk", "attach", "vm", "--host", "host-0")
        nbd_path = export["nbd_uri"].partition("socket=")[2]
        reader = NbdTransport(nbd_path)
        if protocol == "nbd":
            writer = NbdTransport(nbd_path)
        else:
            writer = VhostTransport(QUEUE_DEPTH, SECTOR_COUNT * 512, 1)
            writer.open_socket(export["vhost_user_socket"])
        arguments = pool, random.Random(seed), get_option("--restarts", 20), is_control
        restarts = threading.Thread(target=restart_agent, args=arguments)
        restarts.start()
        with contextlib.ExitStack() as stack:
            stack.callback(restarts.join)
            progress_time = time.monotonic()
            while restarts.is_alive() or checker.pending:
                if time.monotonic() - progress_time > 30:
                    return True, f"expected a reply within 30 s, got {dict(checker.counts)}"
                while (
                    restarts.is_alive() and writer.is_ready and len(checker.pending) < QUEUE_DEPTH
                ):
                    checker.submit_request(writer)
                if reader.is_ready and not reader.requests:
                    checker.read_min_values = checker.min_values.copy()
                    reader.submit_request(0, "read", FIRST_SECTOR, SECTOR_COUNT, None)
                for transport in writer, reader:
                    transport.process_events()
                while writer.completions:
                    checker.check_reply(*writer.completions.pop(0))
                    progress_time = time.monotonic()
                if reader.completions:
                    checker.check_other_read(reader.completions.pop()[2])
                select.select(
                    writer.get_descriptors()[0] + reader.get_descriptors()[0], [], [], 0.01
                )
    violations = set(checker.counts) - {"read", "write", "trim", "other_read"}
    return bool(violations), f"expected only replies in order, got {dict(checker.counts)}"


run_script(main)
