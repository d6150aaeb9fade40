"""The interface of a benchmarked system, and the process handling that all systems share."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import psutil

SERVER_COUNT = 4
SERVER_BYTES = 2 << 30
DISK_COUNT = 8
DISK_BYTES = 128 << 20
TIMEOUT_SECONDS = 300


@dataclass
class StorageSystem:
    # For each disk, the fio options that select it.
    disk_options: list[dict[str, str]]
    process_ids: dict[str, list[int]]
    # True if the system's client library runs inside fio.
    has_client_library: bool = False
    # If there are any, one for each disk, the jobs run over vhost-user-blk.
    vhost_sockets: list[str] = field(default_factory=list)

    def read_cpu_seconds(self) -> dict[str, float]:
        """Returns the CPU time of each role."""
        return {role: read_cpu_seconds(ids) for role, ids in self.process_ids.items()}


def read_cpu_seconds(process_ids: list[int]) -> float:
    return float(sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in process_ids))


def run_command(*command: object, input_text: str = "") -> str:
    """Returns the standard output."""
    arguments = [str(argument) for argument in command]
    result = subprocess.run(
        arguments, input=input_text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[:1000]}")
    return result.stdout


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {TIMEOUT_SECONDS} s: expected {description}")
        time.sleep(0.05)


@contextlib.contextmanager
def start_process(log_path: Path, *command: object) -> Iterator[int]:
    """Yields the process id, and kills the process afterwards."""
    with log_path.open("w") as log:
        with subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as process:
            try:
                yield process.pid
            finally:
                process.kill()


def allocate_files(paths: Iterable[Path]) -> None:
    """Rewrites sparse files in place, so that no benchmark measures block allocation."""
    options = ["bs=4M", "oflag=direct", "conv=notrunc,fsync"]
    with ThreadPoolExecutor() as executor:
        list(
            executor.map(
                lambda path: run_command("dd", f"if={path}", f"of={path}", *options), paths
            )
        )
