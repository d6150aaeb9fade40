"""Runs the fio jobs over vhost-user-blk, with `flowdisk-vhost-job` in place of fio."""

import json
import random
from pathlib import Path
from typing import Any

from fio_jobs import JOBS, ZIPF, Job, Measurement
from storage_system import DISK_BYTES, StorageSystem, run_command

PROGRAM = Path(__file__).resolve().parents[1] / "build/release/flowdisk-vhost-job"


def is_supported(job: Job) -> bool:
    return job.extra_options in ("", ZIPF)


def run_program(system: StorageSystem, job: Job, *options: str) -> Any:
    command = [f"--disk-size={DISK_BYTES}", f"--block-size={job.block_size}"]
    command += [f"--depth={job.depth}", *options]
    command += ["--write"] if job.pattern.endswith("write") else []
    command += ["--random"] if job.pattern.startswith("rand") else []
    command += ["--zipf=1.2"] if job.extra_options == ZIPF else []
    return json.loads(run_command(PROGRAM, *command, *system.vhost_sockets[: job.disk_count]))


def prefill_disks(system: StorageSystem) -> None:
    run_program(system, JOBS["write-1m"])


def verify_overwrites(system: StorageSystem) -> None:
    generation = f"--generation={1 + random.getrandbits(62)}"
    run_program(system, Job("write"), generation)
    run_program(system, JOBS["read-1m"], generation, "--verify")


def run_job(system: StorageSystem, job: Job, seconds: int) -> Measurement:
    if job.pattern.endswith("read"):
        run_program(system, JOBS["read-1m"], "--verify")
    start_cpu = system.read_cpu_seconds()
    report = run_program(system, job, f"--seconds={seconds}")
    scale = 1e6 / report["request_count"]
    return Measurement(
        iops=report["request_count"] / report["seconds"],
        p50_us=report["p50_us"],
        p99_us=report["p99_us"],
        cpu_us={
            role: (total - start_cpu[role]) * scale
            for role, total in system.read_cpu_seconds().items()
        },
        generator_cpu_us=report["cpu_seconds"] * scale,
    )
