"""Administers and observes a pool through the `flowdisk` command."""

import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.clock import get_reference_time
from audit.disks import DISKS
from audit.timeline import append_json_line

SAMPLE_PERIOD = 1.0
RETRY_TIMEOUT = 120


class CommandError(Exception):
    """A `flowdisk` command exited with an error."""


@dataclass(frozen=True)
class Pool:
    program: Path
    client_config: Path

    def run_command(self, *arguments: object) -> str:
        command = [str(argument) for argument in (self.program, *arguments)]
        environment = os.environ | {"FLOWDISK_CONFIG": str(self.client_config)}
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise CommandError(f"{' '.join(command)}: {result.stderr.strip()}")
        return result.stdout.strip()

    def retry_command(self, *arguments: object) -> str:
        """Repeats an idempotent command that needs a manager."""
        deadline = time.monotonic() + RETRY_TIMEOUT
        while time.monotonic() < deadline:
            with suppress(CommandError):
                return self.run_command(*arguments)
            time.sleep(SAMPLE_PERIOD)
        return self.run_command(*arguments)

    def query_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def list_hosts(self) -> list[str]:
        return sorted(host["name"] for host in self.query_json("host", "list"))


def assign_owners(hosts: list[str]) -> dict[str, str]:
    return {disk.name: hosts[index % len(hosts)] for index, disk in enumerate(DISKS)}


def create_disks(pool: Pool) -> dict[str, Path]:
    """Returns each host's socket directory."""
    owners = assign_owners(pool.list_hosts())
    socket_directories = {}
    created_policies = set()
    for disk in DISKS:
        rates = ("reservation", "limit", "bandwidth", "weight")
        options = [f"--{name}={getattr(disk, name)}" for name in rates]
        if policy := disk.aggregated_policy:
            if policy not in created_policies:
                pool.run_command("policy", "create", policy, "--type=aggregated", *options)
                created_policies.add(policy)
            options = [f"--policy={policy}"]
        pool.run_command("disk", "create", disk.name, "--size=1G", "--allow-overcommit", *options)
        uri = pool.run_command("disk", "attach", disk.name, "--host", owners[disk.name])
        socket_directories[owners[disk.name]] = Path(uri.partition("socket=")[2]).parent
    return socket_directories


def sample_status(pool: Pool, record_directory: Path, stop: threading.Event) -> None:
    while not stop.wait(SAMPLE_PERIOD):
        with suppress(CommandError):
            sample = {"status": pool.query_json("status"), "time": get_reference_time()}
            sample["flows"] = pool.query_json("flow", "list")
            # An election between the two commands would leave the sample without a single time.
            if get_reference_time() - sample["time"] < SAMPLE_PERIOD:
                append_json_line(record_directory / "samples.jsonl", sample)


@contextmanager
def observe_pool(
    pool: Pool, record_directory: Path, etcd_count: int, server_iops: int
) -> Iterator[None]:
    """Samples the status during the audited interval, then stores the run's description."""
    status = pool.query_json("status")
    run = {name: status[name] for name in ("server_count", "coordinator_count")}
    run |= {"etcd_count": etcd_count, "server_iops": server_iops, "start": get_reference_time()}
    stop = threading.Event()
    sampler = threading.Thread(target=sample_status, args=(pool, record_directory, stop))
    sampler.start()
    try:
        yield
    finally:
        (record_directory / "run.json").write_text(json.dumps(run | {"end": get_reference_time()}))
        stop.set()
        sampler.join()


def save_events(pool: Pool, record_directory: Path) -> None:
    for event in json.loads(pool.retry_command("event", "list", "--json")):
        append_json_line(record_directory / "events.jsonl", event)
