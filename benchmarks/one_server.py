#!/usr/bin/python3
"""Measures one storage server against many synthetic hosts, with TLS, for several builds in turn.
Every read is verified. The hosts write to this server only, so its partner stays idle."""

import argparse
import base64
import contextlib
import json
import os
import ssl
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from compare import format_range
from flowdisk_system import DEFAULT_PROGRAM, FlowdiskSystem
from storage_system import SERVER_BYTES, allocate_files, run_command

HOSTS_PROGRAM = DEFAULT_PROGRAM.with_name("flowdisk-server-load")
SECRET_KEY = b"/flowdisk/secret"
# The first four fields of `Job` in server_load.cc.
JOBS = {
    "mix": "0 2 0 50",
    "read": "0 2 8 0",
    "write": "0 2 8 100",
    "large-read": "0 1 64 0",
    # The share of one server in scenarios/local-fleet.toml.
    "light": "7000 2 8 45",
    # 12,500 units/s, the share of one of 96 servers in scenarios/dunvale.toml.
    "share": "12500 2 8 62",
    # 75,000 units/s, the rate of one storage machine of the target.
    "target": "19200 2 0 50",
}
# Each with its number of decimal digits.
COLUMNS = {"units_per_s": 0, "p50_us": 0, "p99_us": 0, "cpu_us": 1, "logic_us": 1, "host_cores": 1}
HEADER = """| Job | Build | Units/s | p50 us | p99 us | CPU us/unit | logic thread | hosts' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |"""

Figures = dict[str, float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "builds",
        nargs="*",
        default=[f"new={DEFAULT_PROGRAM}"],
        help="LABEL=PROGRAM, optionally followed by options of `cluster up`",
    )
    parser.add_argument("--dir", default="/dev/shm", help="needs 2 GiB for each build")
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--server-cores", type=int, default=6, help="the hosts get the others")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=["mix", "read"])
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--profile", help="records the server with perf into PROFILE-LABEL-JOB")
    arguments = parser.parse_args()
    if not 0 < arguments.server_cores < len(os.sched_getaffinity(0)):
        parser.error(f"--server-cores {arguments.server_cores}: expected a core left for the hosts")
    return arguments


def read_secret(directory: Path, etcd_address: str) -> bytes:
    """Returns the pool's key for attachment tokens, which the first manager has created."""
    node = directory / "nodes/manager-0"
    context = ssl.create_default_context(cafile=node / "etcd-ca.crt")
    context.load_cert_chain(node / "etcd.crt", node / "identity.key")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    body = json.dumps({"key": base64.b64encode(SECRET_KEY).decode()}).encode()
    with opener.open(f"https://{etcd_address}/v3/kv/range", body) as response:
        return base64.b64decode(json.load(response)["kvs"][0]["value"])


@contextlib.contextmanager
def start_pool(directory: Path, command: str, server_cores: list[int]) -> Iterator[FlowdiskSystem]:
    """Only server-0 runs on `server_cores`, and takes its number of threads from them."""
    program, *options = command.split()
    system = FlowdiskSystem([], {}, command=[program], directory=directory)
    shape = "--servers=2 --hosts=0 --coordinators=0 --managers=1 --etcd=1 --server-iops=0"
    system.control_cluster("up", *shape.split(), f"--server-size={SERVER_BYTES}", *options)
    try:
        system.control_cluster("down")
        allocate_files([directory / "state/server-0/device"])
        system.control_cluster("start", "etcd-0", "manager-0", "server-1")
        affinity = ",".join(map(str, server_cores))
        start = ["cluster", "start", "server-0", f"--dir={directory}"]
        run_command("taskset", "-c", affinity, program, *start)
        system.control_cluster("up")
        for node in json.loads(system.control_cluster("ps", "--json")):
            system.process_ids[node["name"]] = [node["pid"]]
        yield system
    finally:
        system.control_cluster("down")


def start_hosts(system: FlowdiskSystem, host_count: int) -> "subprocess.Popen[str]":
    directory = system.directory
    cluster_file = directory / "cluster.toml"
    cluster = tomllib.loads(cluster_file.read_text())
    with cluster_file.open("a") as file:
        file.write(f'\n[[hosts]]\nname = "host-{{0..{host_count - 1}}}"\n')
    run_command(*system.command, "config", "generate", cluster_file, f"--output={directory}")
    (directory / "secret").write_bytes(read_secret(directory, cluster["etcd"][0]["address"]))
    command = [str(HOSTS_PROGRAM), f"--dir={directory}", f"--secret-file={directory}/secret"]
    command += [f"--hosts={host_count}", f"--threads={len(os.sched_getaffinity(0))}"]
    command += [f"--address={address}" for address in cluster["servers"][0]["address"]]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def read_line(hosts: "subprocess.Popen[str]") -> str:
    assert hosts.stdout is not None
    if line := hosts.stdout.readline():
        return line
    raise RuntimeError(f"{HOSTS_PROGRAM} exited with {hosts.wait()}")


def read_thread_seconds(process_id: int) -> dict[int, float]:
    """Returns the CPU time of each thread, in finer steps than psutil."""
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return {int(path.parent.name): int(path.read_text().split()[0]) / 1e9 for path in paths}


def run_job(
    hosts: "subprocess.Popen[str]", server_id: int, job: str, seconds: float, profile: str | None
) -> Figures:
    def read_clocks() -> list[float]:
        server = read_thread_seconds(server_id)
        host_seconds = sum(read_thread_seconds(hosts.pid).values())
        return [time.monotonic(), sum(server.values()), server[server_id], host_seconds]

    print(job, seconds, file=hosts.stdin, flush=True)
    read_line(hosts)
    start = read_clocks()
    if profile:
        perf = f"perf record -q -g -e cpu-clock -F 4999 -p {server_id} -o {profile}"
        run_command(*perf.split(), "--", "sleep", seconds * 0.7)
    time.sleep(max(0, start[0] + seconds * 0.95 - time.monotonic()))
    elapsed, *cpu_seconds = (end - begin for begin, end in zip(start, read_clocks()))
    server_cores, logic_cores, host_cores = (value / elapsed for value in cpu_seconds)
    figures: Figures = json.loads(read_line(hosts))
    return figures | {
        "cpu_us": server_cores * 1e6 / figures["units_per_s"],
        "logic_us": logic_cores * 1e6 / figures["units_per_s"],
        "host_cores": host_cores,
    }


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[arguments.server_cores :])
    with contextlib.ExitStack() as stack:
        pools = {}
        for label, _, command in (build.partition("=") for build in arguments.builds):
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.dir)))
            pool = start_pool(directory, command, cores[: arguments.server_cores])
            pools[label] = stack.enter_context(pool)
        # A server of 0.2.1 closes a connection after 20 s of silence, so the hosts start last.
        hosts = {}
        for label, system in pools.items():
            hosts[label] = stack.enter_context(start_hosts(system, arguments.hosts))
            read_line(hosts[label])
        print(HEADER)
        for name in arguments.jobs:
            runs: dict[str, list[Figures]] = {label: [] for label in pools}
            for label in list(pools) * arguments.runs:
                server_id = pools[label].process_ids["server-0"][0]
                profile = arguments.profile and f"{arguments.profile}-{label}-{name}"
                figures = run_job(hosts[label], server_id, JOBS[name], arguments.seconds, profile)
                runs[label].append(figures)
            for label, values in runs.items():
                cells = [
                    format_range([run[key] for run in values], COLUMNS[key]) for key in COLUMNS
                ]
                print(f"| {name} | {label} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
