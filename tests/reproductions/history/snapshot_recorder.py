"""Adds snapshots, clones, rollbacks and exports to the record of a disk.

The first read of a snapshot is recorded, and the checker treats it as one read of the disk during
`snapshot create`. Every later read, also through a clone, a rollback or a file, must be equal.
"""
import contextlib
import dataclasses
import json
import os
import subprocess
import tempfile
import time
from typing import Any, Generator, Iterator, Optional, TypeVar

import numpy

from disk_recorder import DiskRecorder
from transports import SECTOR_BYTES, NbdTransport, decode_read, encode_write

T = TypeVar("T")
Coroutine = Generator[None, None, T]
# The write id of each sector of the disk's regions, in their order.
Contents = numpy.ndarray
Run = tuple[int, int, int]
MAX_SNAPSHOT_COUNT, STEP_SECTORS, QUEUE_DEPTH = 5, 512, 8
# A transfer is aborted after this time without a reply.
PROGRESS_TIMEOUT_SECONDS = 120
# A longer transfer continues, and the checker reports it as a violation.
MAX_TRANSFER_SECONDS = 120
NOT_FOUND_ERRORS = ["exist", "no disk", "no snapshot", "not found"]


@dataclasses.dataclass
class Snapshot:
    name: str
    start: float
    end: float
    first_attachment: int
    last_attachment: int
    generation: int
    contents: Optional[Contents] = None


class SnapshotRecorder(DiskRecorder):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.snapshots: list[Snapshot] = []
        self.may_create_snapshot = self.is_creating_snapshot = False
        self.read_ranges = [
            (sector, min(STEP_SECTORS, first + count - sector))
            for first, count in self.regions
            for sector in range(first, first + count, STEP_SECTORS)
        ]
        self.sectors = numpy.concatenate(
            [numpy.arange(sector, sector + count) for sector, count in self.read_ranges]
        )

    def run_script(self) -> Iterator[None]:
        """Snapshots are created during the other actions, such as migrations."""
        for _ in zip(super().run_script(), self.create_snapshots()):
            yield

    def create_snapshots(self) -> Iterator[None]:
        yield from self.wait_until(lambda: self.attachment, 600)
        self.may_create_snapshot = True
        while True:
            yield from self.wait_seconds(self.random.uniform(0.1, 5))
            is_full = len(self.snapshots) >= MAX_SNAPSHOT_COUNT
            if self.phase.value or is_full or not self.may_create_snapshot:
                continue
            name = f"{self.name}@s{next(self.identifiers)}"
            start, attachment, generation = time.monotonic(), self.attachment, self.generation
            self.is_creating_snapshot = True
            output = yield from self.run_program(["snapshot", "create", name], attempts=1)
            self.is_creating_snapshot = False
            if output is not None:
                self.snapshots.append(
                    Snapshot(name, start, time.monotonic(), attachment, self.attachment, generation)
                )

    def suspend_snapshots(self, action: Coroutine[None]) -> Coroutine[None]:
        self.may_create_snapshot = False
        yield from self.wait_until(lambda: not self.is_creating_snapshot, 100)
        yield from action
        self.may_create_snapshot = True

    def transfer_requests(
        self, uri: str, requests: list[tuple[str, int, int, Optional[bytes]]]
    ) -> Coroutine[list[Any]]:
        """Runs (kind, sector, count, data) on a new connection, and again after its loss."""
        results: dict[int, Any] = {}
        start = time.monotonic()
        deadline = start + PROGRESS_TIMEOUT_SECONDS
        while len(results) < len(requests):
            remaining = [index for index in reversed(range(len(requests))) if index not in results]
            with contextlib.suppress(OSError), contextlib.closing(
                NbdTransport(uri.split("socket=")[1])
            ) as transport:
                while len(results) < len(requests) and time.monotonic() < deadline:
                    while (
                        transport.is_ready and remaining and len(transport.requests) < QUEUE_DEPTH
                    ):
                        index = remaining.pop()
                        transport.submit_request(index, *requests[index])
                    transport.process_events()
                    while transport.completions:
                        index, error, results[index] = transport.completions.pop()
                        if error:
                            raise RuntimeError(f"{uri}: {requests[index][:3]} got error {error}")
                        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
                    yield
            if time.monotonic() > deadline:
                raise RuntimeError(
                    f"{uri}: no reply for {PROGRESS_TIMEOUT_SECONDS} s, after {len(results)} of"
                    f" {len(requests)} requests"
                )
            yield from self.wait_seconds(0.1)
        if (seconds := time.monotonic() - start) > MAX_TRANSFER_SECONDS:
            self.log_event("slow_transfer", uri=uri, seconds=seconds, request_count=len(requests))
        return [results[index] for index in range(len(requests))]

    def decode_contents(self, replies: list[bytes]) -> tuple[Contents, list[Run]]:
        runs = [
            run
            for (sector, _), data in zip(self.read_ranges, replies)
            for run in decode_read(self.tag, sector, data)
        ]
        counts = [end - first for first, end, _ in runs]
        return numpy.repeat([value for _, _, value in runs], counts), runs

    def read_export(self, uri: str) -> Coroutine[list[bytes]]:
        requests = [("read", sector, count, None) for sector, count in self.read_ranges]
        return (yield from self.transfer_requests(uri, requests))

    def read_image(self, path: str) -> Coroutine[list[bytes]]:
        with tempfile.NamedTemporaryFile() as file:
            process = subprocess.Popen(["qemu-img", "convert", "-O", "raw", path, file.name])
            yield from self.wait_until(lambda: process.poll() is not None, 60)
            if process.returncode != 0:
                raise RuntimeError(f"qemu-img convert {path} exited with {process.returncode}")
            return [
                os.pread(file.fileno(), count * SECTOR_BYTES, sector * SECTOR_BYTES)
                for sector, count in self.read_ranges
            ]

    def compare_contents(
        self, source: str, reader: Coroutine[list[bytes]], expected: Contents
    ) -> Coroutine[None]:
        start = time.monotonic()
        contents, _ = self.decode_contents((yield from reader))
        indexes = (contents != expected).nonzero()[0]
        self.log_event(
            "comparison",
            source=source,
            start=start,
            difference_count=len(indexes),
            differences=[
                dict(sector=self.sectors[index], expected=expected[index], actual=contents[index])
                for index in indexes[:3]
            ],
        )

    def verify_snapshot(self, snapshot: Snapshot) -> Coroutine[None]:
        target = [snapshot.name, "--host", self.random.choice(self.hosts)]
        uri = (yield from self.run_program(["snapshot", "attach", *target])).strip()
        if snapshot.contents is None:
            snapshot.contents, runs = self.decode_contents((yield from self.read_export(uri)))
            fields = dataclasses.asdict(dataclasses.replace(snapshot, contents=None))
            self.log_event("snapshot", id=next(self.identifiers), runs=runs, **fields)
        else:
            yield from self.compare_contents(
                f"snapshot {snapshot.name}", self.read_export(uri), snapshot.contents
            )
        yield from self.run_program(
            ["snapshot", "detach", *target, "--force"], accepted_errors=["not attached"]
        )

    def choose_verified_snapshot(self) -> Coroutine[Optional[Snapshot]]:
        if not self.snapshots:
            return None
        snapshot = self.random.choice(self.snapshots)
        yield from self.verify_snapshot(snapshot)
        return snapshot

    def delete_snapshot(self, name: str) -> Coroutine[None]:
        self.snapshots = [snapshot for snapshot in self.snapshots if snapshot.name != name]
        yield from self.run_program(["snapshot", "delete", name], accepted_errors=NOT_FOUND_ERRORS)

    def verify_final_state(self) -> Coroutine[None]:
        for snapshot in self.snapshots:
            yield from self.verify_snapshot(snapshot)

    def run_snapshot(self) -> Coroutine[None]:
        """Verifies two snapshots, and deletes the second one."""
        yield from self.choose_verified_snapshot()
        if snapshot := (yield from self.choose_verified_snapshot()):
            yield from self.delete_snapshot(snapshot.name)

    def run_clone(self) -> Coroutine[None]:
        """Changes a clone, and reads it after the deletion of its origin."""
        if not (snapshot := (yield from self.choose_verified_snapshot())):
            return
        name, expected = f"{self.name}-clone{next(self.identifiers)}", snapshot.contents.copy()
        yield from self.run_program(
            ["disk", "create", name, "--from", snapshot.name], accepted_errors=["exists"]
        )
        host = self.random.choice(self.hosts)
        uri = (yield from self.run_program(["disk", "attach", name, "--host", host])).strip()
        requests = []
        for first, count in self.random.sample(self.read_ranges, (len(self.read_ranges) + 3) // 4):
            sector = first + self.random.randrange(count)
            count = self.random.randint(1, first + count - sector)
            kind = self.random.choice(["write", "write", "trim", "zero"])
            value = next(self.identifiers) * (kind == "write")
            data = encode_write(self.tag, value, sector, count) if value else None
            requests.append((kind, sector, count, data))
            expected[(self.sectors >= sector) & (self.sectors < sector + count)] = value
        yield from self.transfer_requests(uri, requests)
        if self.random.random() < 0.5:
            yield from self.delete_snapshot(snapshot.name)
        yield from self.wait_seconds(self.random.uniform(0, 6))
        yield from self.compare_contents(
            f"clone of {snapshot.name}", self.read_export(uri), expected
        )
        yield from self.run_program(
            ["disk", "detach", name, "--force"], accepted_errors=["not attached"]
        )
        yield from self.run_program(
            ["disk", "delete", name, "--purge"], accepted_errors=NOT_FOUND_ERRORS
        )

    def run_export(self) -> Coroutine[None]:
        """Exports one snapshot as the changes since another, and reads the files."""
        snapshots = self.random.sample(self.snapshots, min(2, len(self.snapshots)))
        paths = [f"{self.directory}/{snapshot.name}.qcow2" for snapshot in snapshots]
        options = []
        for snapshot, path in zip(snapshots, paths):
            yield from self.verify_snapshot(snapshot)
            target = [snapshot.name, "--host", self.random.choice(self.hosts)]
            # A restart of the agent may end an export.
            output = yield from self.run_program(
                ["snapshot", "export", target[0], path, *target[1:], *options], attempts=1
            )
            yield from self.run_program(
                ["snapshot", "detach", *target, "--force"], accepted_errors=["not attached"]
            )
            if output is None:
                break
            yield from self.compare_contents(
                f"export of {snapshot.name} {options}", self.read_image(path), snapshot.contents
            )
            options = ["--backing", path]
        for path in filter(os.path.exists, paths):
            os.remove(path)

    def run_rollback(self) -> Coroutine[None]:
        yield from self.suspend_snapshots(self.roll_back_disk())

    def roll_back_disk(self) -> Coroutine[None]:
        """Compares the disk with the snapshot, and then zeroes it, which the checker can follow."""
        if not (snapshot := (yield from self.choose_verified_snapshot())):
            return
        self.remove_client(self.primary)
        self.remove_readers()
        yield from self.run_command("detach", "--force", accepted_errors=["not attached"])
        yield from self.run_program(["snapshot", "rollback", snapshot.name])
        host = self.random.choice(self.hosts)
        export = json.loads((yield from self.run_command("attach", "--host", host, "--json")))
        uri, step = export["nbd_uri"], NbdTransport.max_range_sectors
        yield from self.compare_contents(
            f"rollback to {snapshot.name}", self.read_export(uri), snapshot.contents
        )
        yield from self.transfer_requests(
            uri,
            [
                ("zero", sector, min(step, self.size - sector), None)
                for sector in range(0, self.size, step)
            ],
        )
        self.attachment += 1
        self.log_event(
            "erasure", id=next(self.identifiers), count=self.size, attachment=self.attachment
        )
        self.primary = self.add_client(export)

    def run_recreate(self) -> Coroutine[None]:
        def recreate_disk() -> Coroutine[None]:
            self.snapshots = []
            yield from DiskRecorder.run_recreate(self)

        yield from self.suspend_snapshots(recreate_disk())
