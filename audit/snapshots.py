"""Takes, attaches, clones and deletes snapshots of the busy disks."""

import itertools
import random
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from audit.clock import get_reference_time
from audit.disks import CLONE_SEPARATOR, SNAPSHOT_DISKS, SNAPSHOT_SEPARATOR
from audit.pool import CommandError, Pool
from audit.timeline import Fault, Snapshot, append_json_line

SNAPSHOT_PERIOD = 8.0
MAX_EXPORT_COUNT = 5
CLONE_PROBABILITY = 0.3


@dataclass(frozen=True)
class Export:
    """An attached snapshot or clone."""

    name: str
    host: str
    removal_commands: list[tuple[str, ...]]


class SnapshotDriver:
    """A command that fails during a fault is not repeated, and may leave its object behind."""

    def __init__(self, pool: Pool, record_directory: Path, seed: int) -> None:
        self.pool = pool
        self.record_directory = record_directory
        self.generator = random.Random(seed)
        self.hosts = pool.list_hosts()
        self.numbers = itertools.count()
        self.exports: list[Export] = []

    def add_export(self) -> None:
        disk, host = self.generator.choice(SNAPSHOT_DISKS).name, self.generator.choice(self.hosts)
        suffix = f"s{next(self.numbers)}"
        name = snapshot = disk + SNAPSHOT_SEPARATOR + suffix
        start = get_reference_time()
        self.pool.run_command("snapshot", "create", snapshot)
        end = get_reference_time()
        commands = [
            ("snapshot", "detach", name, "--host", host, "--force"),
            ("snapshot", "delete", name),
        ]
        if self.generator.random() < CLONE_PROBABILITY:
            name = disk + CLONE_SEPARATOR + suffix
            self.pool.run_command("disk", "create", name, "--from", snapshot, "--allow-overcommit")
            self.pool.run_command("snapshot", "delete", snapshot)
            commands = [("disk", "detach", name, "--force"), ("disk", "delete", name)]
        # A failed command may still attach it.
        self.exports.append(Export(name, host, commands))
        is_attached = False
        with suppress(CommandError):
            self.pool.run_command(commands[0][0], "attach", name, "--host", host)
            is_attached = True
        record = Snapshot(name, disk, start, end, is_attached)
        append_json_line(self.record_directory / "snapshots.jsonl", asdict(record))

    def remove_export(self) -> None:
        export = self.exports.pop(self.generator.randrange(len(self.exports)))
        time = get_reference_time()
        fault = Fault("detach", [export.host, ""], time, time, disk=export.name)
        append_json_line(self.record_directory / "faults-snapshots.jsonl", asdict(fault))
        for command in export.removal_commands:
            self.pool.run_command(*command)

    def run_commands(self, period: float, stop: threading.Event) -> None:
        while not stop.wait(period):
            try:
                if len(self.exports) >= MAX_EXPORT_COUNT:
                    self.remove_export()
                self.add_export()
            except CommandError as error:
                failure = {"time": get_reference_time(), "message": str(error)}
                append_json_line(self.record_directory / "failed-commands.jsonl", failure)


@contextmanager
def take_snapshots(
    pool: Pool, record_directory: Path, seed: int, time_scale: float = 1
) -> Iterator[None]:
    driver = SnapshotDriver(pool, record_directory, seed)
    stop = threading.Event()
    thread = threading.Thread(target=driver.run_commands, args=(SNAPSHOT_PERIOD * time_scale, stop))
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
