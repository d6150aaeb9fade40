#!/usr/bin/python3
"""Runs the same fio jobs against several storage systems, alternately and on the same cores."""

import argparse
import contextlib
import os
import shlex
import statistics
import tempfile
from collections.abc import Callable
from pathlib import Path
from types import ModuleType

import fio_jobs
import vhost_jobs
from ceph_system import start_ceph
from fio_jobs import JOBS, Measurement
from flowdisk_system import start_flowdisk
from nbdkit_system import start_nbdkit
from storage_system import StorageSystem

Launcher = Callable[[Path, list[str]], contextlib.AbstractContextManager[StorageSystem]]
LAUNCHERS: dict[str, Launcher] = {
    "flowdisk": start_flowdisk,
    "ceph": start_ceph,
    "nbdkit": start_nbdkit,
}
DEFAULT_SYSTEMS = [
    "plain=flowdisk --plaintext",
    "tls=flowdisk",
    "vhost=flowdisk --vhost-user",
    "ceph=ceph",
    "nbdkit=nbdkit",
]
HEADER = """| Job | System | IOPS | p50 us | p99 us | CPU us/request | by role | generator CPU us |
| --- | --- | --- | --- | --- | --- | --- | --- |"""


def parse_system(text: str) -> tuple[str, list[str]]:
    label, _, command = text.partition("=")
    words = shlex.split(command)
    if not words or words[0] not in LAUNCHERS:
        raise argparse.ArgumentTypeError(f"'{text}' is not LABEL={'|'.join(LAUNCHERS)} [OPTION...]")
    return label, words


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "systems",
        nargs="*",
        type=parse_system,
        default=list(map(parse_system, DEFAULT_SYSTEMS)),
        help=f"default: {shlex.join(DEFAULT_SYSTEMS)}",
    )
    parser.add_argument("--dir", default="/var/tmp", help="needs 8 GiB for each system")
    parser.add_argument("--cores", type=int, default=16, help="for each system and fio together")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for name in ("cores", "seconds", "runs"):
        if getattr(arguments, name) < 1:
            parser.error(f"--{name} {getattr(arguments, name)}: expected at least 1")
    if sum(words[0] == "ceph" for _, words in arguments.systems) > 1:
        parser.error("systems: expected at most one ceph, because CEPH_CONF selects the cluster")
    return arguments


def format_range(values: list[float], digit_count: int = 0) -> str:
    """Returns the median, and the range of several values."""
    figures = (statistics.median(values), min(values), max(values))
    median, low, high = (f"{figure:.{digit_count}f}" for figure in figures)
    return f"{median} ({low}-{high})" if len(values) > 1 else median


def format_runs(runs: list[Measurement]) -> str:
    by_role = {role: statistics.median(run.cpu_us[role] for run in runs) for role in runs[0].cpu_us}
    threshold = sum(by_role.values()) / 50
    cells = [
        format_range([run.iops for run in runs]),
        format_range([run.p50_us for run in runs]),
        format_range([run.p99_us for run in runs]),
        format_range([run.storage_cpu_us for run in runs], 1),
        ", ".join(f"{role} {cpu:.1f}" for role, cpu in by_role.items() if cpu > threshold),
        f"{statistics.median(run.generator_cpu_us for run in runs):.1f}",
    ]
    return " | ".join(cells)


def get_generator(system: StorageSystem) -> ModuleType:
    return vhost_jobs if system.vhost_sockets else fio_jobs


def main() -> None:
    arguments = parse_arguments()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    with contextlib.ExitStack() as stack:
        systems = {}
        for label, (kind, *options) in arguments.systems:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.dir)))
            systems[label] = stack.enter_context(LAUNCHERS[kind](directory.resolve(), options))
            get_generator(systems[label]).prefill_disks(systems[label])
        print(HEADER)
        for name in arguments.jobs:
            job = JOBS[name]
            runs: dict[str, list[Measurement]] = {
                label: []
                for label, system in systems.items()
                if not system.vhost_sockets or vhost_jobs.is_supported(job)
            }
            for label in list(runs) * arguments.runs:
                system = systems[label]
                runs[label].append(get_generator(system).run_job(system, job, arguments.seconds))
            for label in runs:
                print(f"| {name} | {label} | {format_runs(runs[label])} |", flush=True)
        for system in systems.values():
            get_generator(system).verify_overwrites(system)


if __name__ == "__main__":
    main()
