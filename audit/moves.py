"""Moves disks between hosts while their old clients keep writing."""

import random
from dataclasses import asdict
from pathlib import Path

from audit.clock import get_reference_time
from audit.disks import DISKS
from audit.pool import Pool, assign_owners
from audit.timeline import Fault, append_json_line


class DiskMover:
    def __init__(self, pool: Pool, record_directory: Path, seed: int) -> None:
        self.pool = pool
        self.log_path = record_directory / "faults.jsonl"
        self.generator = random.Random(seed)
        self.hosts = pool.list_hosts()
        owners = assign_owners(self.hosts)
        self.owners = {disk.name: owners[disk.name] for disk in DISKS if disk.movable}

    def choose_disk(self) -> str:
        return self.generator.choice(list(self.owners))

    def move_disk(self, disk: str) -> None:
        source = self.owners[disk]
        target = self.generator.choice([host for host in self.hosts if host != source])
        start = get_reference_time()
        self.pool.retry_command("disk", "attach", disk, "--host", target, "--force")
        self.owners[disk] = target
        fault = Fault("move", [source, target], start, get_reference_time(), disk=disk)
        append_json_line(self.log_path, asdict(fault))
