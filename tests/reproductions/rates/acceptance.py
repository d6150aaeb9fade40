"""Black-box test functions. They use only INTERFACE.md, fio and qemu-img.

Needs: apt-get install fio qemu-utils, and `./run build` in the project checkout.
"""

import bisect
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

BINARY = Path(os.environ.get("FLOWDISK_BINARY", "build/release/flowdisk")).resolve()
WINDOW_MS = 5000
UNIT_BYTES = 8192


def finish(passed: bool, figure: str) -> None:
    print(figure)
    sys.exit(0 if passed else 1)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run(self, *arguments: object) -> str:
        environment = {**os.environ, "FLOWDISK_CONFIG": str(self.directory / "cluster/client.toml")}
        command = [str(BINARY), *map(str, arguments)]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=40
        )
        if result.returncode != 0:
            finish(
                False, f"flowdisk {' '.join(command[1:3])} failed: {result.stderr.strip()[-150:]}"
            )
        return result.stdout.strip()

    def get_json(self, *arguments: object):
        return json.loads(self.run(*arguments, "--json"))

    def control(self, action: str, *arguments: object) -> str:
        return self.run("cluster", action, "--dir", self.directory / "cluster", *arguments)

    def get_nodes(self, *roles: str) -> list[dict]:
        nodes = json.loads(self.control("ps", "--json"))
        return [node for node in nodes if node["name"].rsplit("-", 1)[0] in roles]

    def create_disk(self, name: str, host: str, *policy: object, size: str = "1G") -> str:
        """Creates and attaches a disk. Returns its NBD URI."""
        self.run("disk", "create", name, "--size", size, *policy)
        return self.run("disk", "attach", name, "--host", host)

    def start_load(self, name: str, uri: str, seconds: int, **options: object) -> "Load":
        return Load(self.directory / name, uri, seconds, options)


@contextlib.contextmanager
def start_cluster(*options: object) -> Iterator[Cluster]:
    if not BINARY.exists():
        finish(False, "build/release/flowdisk is not built")
    with tempfile.TemporaryDirectory(prefix="bar") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.control("up", *options)
            yield cluster
        finally:
            cluster.control("down")


class Load:
    """One fio job. After wait(), its methods describe the completions that fio logged."""

    def __init__(self, log_prefix: Path, uri: str, seconds: int, options: dict) -> None:
        self.log_path = Path(f"{log_prefix}_lat.1.log")
        self.duration_ms = seconds * 1000
        options = {"rw": "randread", "bs": "8k", "iodepth": 16, "size": "256m", **options}
        command = [
            "fio",
            "--name=load",
            "--ioengine=nbd",
            f"--uri={uri}",
            "--time_based",
            f"--runtime={seconds}",
            f"--write_lat_log={log_prefix}",
            "--log_entries=1000000",
            *(f"--{key}={value}" for key, value in options.items()),
        ]
        self.process = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )

    def wait(self) -> "Load":
        _, error_output = self.process.communicate()
        if self.process.returncode != 0:
            finish(False, f"fio failed: {error_output.strip()[-150:]}")
        rows = sorted(
            tuple(map(int, line.split(",")[:4])) for line in self.log_path.read_text().splitlines()
        )
        self.times_ms = [row[0] for row in rows]
        self.latencies_ms = sorted(row[1] / 1e6 for row in rows)
        self.cumulative_units = [0, *itertools.accumulate(-(-row[3] // UNIT_BYTES) for row in rows)]
        return self

    def count_units(self, start_ms: int, end_ms: int) -> int:
        first, last = (bisect.bisect_left(self.times_ms, time_ms) for time_ms in (start_ms, end_ms))
        return self.cumulative_units[last] - self.cumulative_units[first]

    def get_window_rates(self, start_ms: int = 0) -> list[float]:
        """Units per second in each sliding window that starts at or after start_ms."""
        starts = range(start_ms, self.duration_ms - WINDOW_MS + 1, 20)
        return [self.count_units(start, start + WINDOW_MS) * 1000 / WINDOW_MS for start in starts]

    def get_latency_ms(self, quantile: float) -> float:
        return self.latencies_ms[int(quantile * (len(self.latencies_ms) - 1))]


def start_storm(
    cluster: Cluster, seconds: int, host: str = "host-1", **options: object
) -> list[Load]:
    """Starts four unreserved readers of 1 MiB requests."""
    uris = [cluster.create_disk(f"backup-{index}", host) for index in range(4)]
    return [
        cluster.start_load(
            f"backup-{index}", uri, seconds, rw="read", bs="1m", iodepth=8, **options
        )
        for index, uri in enumerate(uris)
    ]


def write_random_image(cluster: Cluster, uri: str) -> Path:
    """Writes 64 MiB of random data to uri. Returns the reference file."""
    image = cluster.directory / "reference.raw"
    image.write_bytes(os.urandom(64 << 20))
    subprocess.run(
        ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri], check=True, timeout=30
    )
    return image


def matches_image(image: Path, uri: str) -> bool:
    return (
        subprocess.run(
            ["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", image, uri], timeout=30
        ).returncode
        == 0
    )


def run_qemu_io(uri: str, *commands: str, timeout: float = 20, read_only: bool = False) -> bool:
    """Returns true if every command succeeded within timeout seconds."""
    arguments = [argument for command in commands for argument in ("-c", command)]
    try:
        return (
            subprocess.run(
                [
                    "qemu-io",
                    "-f",
                    "raw",
                    "-d",
                    "unmap",
                    *(["-r"] if read_only else []),
                    *arguments,
                    uri,
                ],
                capture_output=True,
                timeout=timeout,
            ).returncode
            == 0
        )
    except subprocess.TimeoutExpired:
        return False


def get_pid(cluster: Cluster, name: str) -> int:
    return next(
        node["pid"] for node in cluster.get_nodes(name.rsplit("-", 1)[0]) if node["name"] == name
    )


def try_control(cluster: Cluster, action: str, *arguments: object) -> bool:
    """Runs a cluster command that may fail or time out."""
    command = [
        BINARY,
        "cluster",
        action,
        "--dir",
        cluster.directory / "cluster",
        *map(str, arguments),
    ]
    try:
        return subprocess.run(command, capture_output=True, timeout=30).returncode == 0
    except subprocess.TimeoutExpired:
        return False
