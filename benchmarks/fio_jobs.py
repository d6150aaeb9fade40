"""The fio jobs. Every sector holds its offset and a checksum, which each read job verifies."""

import json
import random
import resource
from dataclasses import dataclass
from typing import Any

from storage_system import DISK_BYTES, DISK_COUNT, StorageSystem, run_command


@dataclass(frozen=True)
class Job:
    pattern: str
    block_size: str = "8k"
    depth: int = 64
    disk_count: int = DISK_COUNT
    extra_options: str = ""


SECTOR_CHECKSUMS = "--verify=crc32c --verify_interval=512"
ZIPF = "--random_distribution=zipf:1.2"
JOBS = {
    "read": Job("randread"),
    "read-zipf": Job("randread", extra_options=ZIPF),
    "read-depth1": Job("randread", depth=1, disk_count=1),
    "read-one-disk": Job("randread", depth=128, disk_count=1, extra_options="--numjobs=2"),
    "read-paced": Job(
        "randread", depth=16, extra_options="--rate_iops=2000 --rate_process=poisson"
    ),
    "read-1m": Job("read", "1m", depth=8),
    "write": Job("randwrite"),
    "write-zipf": Job("randwrite", extra_options=ZIPF),
    "write-depth1": Job("randwrite", depth=1, disk_count=1),
    "write-one-disk": Job("randwrite", depth=128, disk_count=1),
    "write-1m": Job("write", "1m", depth=8),
    "write-512": Job("randwrite", "512"),
    "write-unaligned": Job("randwrite", extra_options="--blockalign=512"),
    # After the previous two jobs, each block consists of several writes.
    "read-fragmented": Job("randread"),
}


@dataclass
class Measurement:
    iops: float
    p50_us: float
    p99_us: float
    # Per request, by role. The load generator is not a role.
    cpu_us: dict[str, float]
    generator_cpu_us: float

    @property
    def storage_cpu_us(self) -> float:
        return sum(self.cpu_us.values())


@dataclass
class FioRun:
    report: dict[str, Any]
    job_cpu_seconds: float
    # Outside fio's job threads: its start-up, and the threads of a client library.
    other_cpu_seconds: float


def run_fio(system: StorageSystem, job: Job, options: str) -> FioRun:
    command = f"""fio --output-format=json --group_reporting --size={DISK_BYTES} --rw={job.pattern}
        --bs={job.block_size} --iodepth={job.depth} --randseed={random.getrandbits(31)}
        --verify_state_save=0 --verify_fatal=1 {job.extra_options} {options}""".split()
    for disk_options in system.disk_options[: job.disk_count]:
        command += ["--name=disk", *(f"--{key}={value}" for key, value in disk_options.items())]
    total_cpu = -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    output = run_command(*command)
    total_cpu += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    report = json.loads(output[output.index("{") :])["jobs"][0]
    job_cpu = (report["usr_cpu"] + report["sys_cpu"]) / 100 * report["job_runtime"] / 1000
    return FioRun(report, job_cpu, total_cpu - job_cpu)


def prefill_disks(system: StorageSystem) -> None:
    run_fio(system, JOBS["write-1m"], SECTOR_CHECKSUMS)


def verify_overwrites(system: StorageSystem) -> None:
    """Detects lost writes, after which a sector would still have a valid checksum."""
    pattern = f"--verify=pattern --verify_pattern=0x{random.getrandbits(64):016x}%o"
    run_fio(system, JOBS["write"], f"{pattern} --io_size=32m")


def run_job(system: StorageSystem, job: Job, seconds: int) -> Measurement:
    direction = job.pattern.removeprefix("rand")
    options = "--norandommap --lat_percentiles=1"
    if direction == "read":
        # fio 3.33 ends a verifying read job after one pass, despite --time_based. That pass takes
        # under a second, so it is not timed.
        run_fio(system, job, f"{options} {SECTOR_CHECKSUMS}")
    else:
        options += f" {SECTOR_CHECKSUMS} --do_verify=0"
    start_cpu = system.read_cpu_seconds()
    run = run_fio(system, job, f"{options} --time_based --runtime={seconds}")
    cpu = {role: total - start_cpu[role] for role, total in system.read_cpu_seconds().items()}
    if system.has_client_library:
        startup = run_fio(system, job, f"{options} --number_ios=1")
        cpu["library"] = run.other_cpu_seconds - startup.other_cpu_seconds
    results = run.report[direction]
    if results["runtime"] < 1000 * seconds:
        raise RuntimeError(f"{job} ran for {results['runtime']} ms, expected {seconds} s")
    percentiles = results["lat_ns"]["percentile"]
    return Measurement(
        iops=results["iops"],
        p50_us=percentiles["50.000000"] / 1000,
        p99_us=percentiles["99.000000"] / 1000,
        cpu_us={role: total * 1e6 / results["total_ios"] for role, total in cpu.items()},
        generator_cpu_us=run.job_cpu_seconds * 1e6 / results["total_ios"],
    )
