"""Runs a scenario's verified load on a local cluster that the benchmark controls."""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
from local_cluster import BUILD_DIRECTORY, Cluster, run_program  # noqa: E402

LOAD_PROGRAM = BUILD_DIRECTORY / "flowdisk-load"


@contextlib.contextmanager
def start_cluster(**options: object) -> Iterator[Cluster]:
    """Takes the options of `flowdisk cluster up`."""
    with tempfile.TemporaryDirectory(prefix="flowdisk-") as directory:
        cluster = Cluster(directory)
        try:
            cluster.control("up", managers=1, etcd=1, **options)
            cluster.wait_until_ready()
            yield cluster
        finally:
            cluster.control("down", check=False)


def get_process_id(cluster: Cluster, node_name: str) -> int:
    return next(int(node["pid"]) for node in cluster.list_nodes() if node["name"] == node_name)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


class ScenarioLoad:
    def __init__(
        self, cluster: Cluster, scenario_text: str, host_count: int, thread_count: int = 1
    ) -> None:
        """Creates and attaches the scenario's disks. `thread_count` is that of each host's load."""
        self.thread_count = thread_count
        self.cluster = cluster
        self.hosts = [f"host-{index}" for index in range(host_count)]
        self.scenario = cluster.directory / "scenario.toml"
        self.scenario.write_text(scenario_text)
        self.arguments: list[str] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        run_program(LOAD_PROGRAM, "provision", self.scenario, "--config", cluster.client_config)

    def start_load(self, start_time: float, settings: list[str]) -> None:
        """`start_time` is a Unix time, and `settings` are values of --set."""
        self.arguments = [str(self.scenario), *(f"--set={setting}" for setting in settings)]
        self.processes = []
        socket_directory = self.cluster.load_cluster_file()["socket_directory"]
        for host in self.hosts:
            command = [LOAD_PROGRAM, "generate", *self.arguments, f"--start={start_time}"]
            command += [f"--host={host}", f"--output={self.cluster.directory}/{host}.json.gz"]
            command += [f"--threads={self.thread_count}"]
            command += [f"--socket-directory={socket_directory.format(name=host)}"]
            self.processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))

    def finish_load(self) -> dict[str, float]:
        """Returns the verdict's figures. Raises an error if a promise was broken."""
        if any([process.wait() for process in self.processes]):
            raise RuntimeError("flowdisk-load generate failed")
        directory = self.cluster.directory
        summaries = [directory / f"{host}.json.gz" for host in self.hosts]
        run_program(LOAD_PROGRAM, "judge", *self.arguments, *summaries, "--output", directory)
        return dict(json.loads((directory / "result.json").read_text())["figures"])
