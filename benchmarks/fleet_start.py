#!/usr/bin/python3
"""Measures the start of a scenario's pool, its idle CPU use, and its recovery from a crash of all
processes. Prints one line of JSON per run."""

import argparse
import json
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
from storage_system import read_cpu_seconds

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
from local_cluster import BUILD_DIRECTORY, Cluster, run_program  # noqa: E402

LOAD_PROGRAM = BUILD_DIRECTORY / "flowdisk-load"
SETTLE_SECONDS = 8
IDLE_SECONDS = 10
RECOVERY_TIMEOUT_SECONDS = 90
BLOCK = b"x" * 4096
# One block in each of these MiB reaches nearly all of 16 servers.
BLOCK_COUNT = 24


def write_blocks(socket_path: Path, deadline: float) -> None:
    """Retries until the agent listens. Raises TimeoutError at the monotonic time `deadline`."""
    while time.monotonic() < deadline:
        handle = nbd.NBD()
        handle.set_export_name(socket_path.name.partition(".")[0])
        try:
            handle.connect_unix(str(socket_path))
        except nbd.Error:
            time.sleep(0.1)
            continue
        buffer = nbd.Buffer.from_bytearray(bytearray(BLOCK))
        cookies = [handle.aio_pwrite(buffer, index << 20) for index in range(BLOCK_COUNT)]
        while handle.aio_in_flight() > 0 and time.monotonic() < deadline:
            handle.poll(1000)
        if all(handle.aio_command_completed(cookie) for cookie in cookies):
            return
    raise TimeoutError(f"the writes to {socket_path} are incomplete")


def write_to_every_host(socket_paths: list[Path]) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    with ThreadPoolExecutor(len(socket_paths)) as executor:
        list(executor.map(lambda path: write_blocks(path, deadline), socket_paths))


def measure_cores_by_role(cluster: Cluster) -> dict[str, float]:
    process_ids: dict[str, list[int]] = {}
    for node in cluster.list_nodes():
        process_ids.setdefault(node["role"], []).append(int(node["pid"]))
    start_seconds = {role: read_cpu_seconds(ids) for role, ids in process_ids.items()}
    time.sleep(IDLE_SECONDS)
    return {
        role: round((read_cpu_seconds(ids) - start_seconds[role]) / IDLE_SECONDS, 2)
        for role, ids in process_ids.items()
    }


def measure_pool(cluster: Cluster, scenario: Path, figures: dict[str, object]) -> None:
    start_time = time.monotonic()

    def record_time(name: str) -> None:
        figures[name] = round(time.monotonic() - start_time, 1)

    shape = tomllib.loads(scenario.read_text())["cluster"]
    extra_options = shape.pop("options", [])
    cluster.control("up", *extra_options, **shape)
    record_time("up_seconds")
    run_program(LOAD_PROGRAM, "provision", scenario, "--config", cluster.client_config)
    record_time("attached_seconds")
    hosts = cluster.list_node_names("host")
    directory = cluster.load_cluster_file()["socket_directory"]
    socket_paths = [max(Path(directory.format(name=host)).glob("*-*.sock")) for host in hosts]
    write_to_every_host(socket_paths)
    record_time("written_seconds")

    time.sleep(SETTLE_SECONDS)
    cores = measure_cores_by_role(cluster)
    figures.update(idle_cores=round(sum(cores.values()), 2), idle_cores_by_role=cores)

    others = [name for name in cluster.list_node_names() if name not in hosts]
    cluster.control("kill", *others, *hosts)
    start_time = time.monotonic()
    # One command would start the hosts only once the servers listen.
    with ThreadPoolExecutor() as executor:
        starts = [executor.submit(cluster.control, "start", *nodes) for nodes in (others, hosts)]
        write_to_every_host(socket_paths)
        record_time("recovery_seconds")
        for start in starts:
            start.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="such as scenarios/local-fleet.toml")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    for _ in range(options.runs):
        figures: dict[str, object] = {}
        with tempfile.TemporaryDirectory(prefix="flowdisk-") as directory:
            cluster = Cluster(directory)
            try:
                measure_pool(cluster, options.scenario, figures)
            finally:
                print(json.dumps(figures), flush=True)
                cluster.control("down", check=False)


if __name__ == "__main__":
    main()
