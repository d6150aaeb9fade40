"""Keeps the servers' event loops busy, so that they use their storage threads."""
import contextlib
import pathlib
import subprocess
from typing import Iterator

import psutil

from history_pool import LocalPool

DISK_NAMES = ("saturating0", "saturating1", "saturating2")
FIO_OPTIONS = (
    "--ioengine=nbd --rw=randwrite --bsrange=4k-512k --size=16M --iodepth=48 --loops=1000000"
    " --verify=crc32c --verify_fatal=1 --verify_state_save=0 --randrepeat=0"
).split()


@contextlib.contextmanager
def run_saturating_load(pool: LocalPool, errors: list[str]) -> Iterator[None]:
    """Runs a verifying fio on each host, and appends the output of each failed one to `errors`."""
    processes = []
    for index, name in enumerate(DISK_NAMES):
        pool.run_command("disk", "create", name, "--size", "16M", check=True)
        result = pool.run_command("disk", "attach", name, "--host", f"host-{index}", check=True)
        command = ["fio", f"--name={name}", *FIO_OPTIONS, f"--uri={result.stdout.strip()}"]
        processes.append(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        )
    try:
        yield
    finally:
        for process in processes:
            has_failed = process.poll() is not None
            process.terminate()
            output = process.communicate()[0]
            if has_failed or "verify:" in output:
                errors.append(f"fio exited with {process.returncode}: {output[:1000]}")


def measure_storage_threads(pool: LocalPool) -> dict[int, float]:
    """Returns the CPU seconds of each storage thread of the running servers, by thread id."""
    seconds = {}
    for node in pool.list_nodes():
        with contextlib.suppress(psutil.Error, OSError):
            for thread in psutil.Process(node["pid"]).threads() if node["pid"] else []:
                if pathlib.Path(f"/proc/{thread.id}/comm").read_text() == "storage-io\n":
                    seconds[thread.id] = thread.user_time + thread.system_time
    return seconds
