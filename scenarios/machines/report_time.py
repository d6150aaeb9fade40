#!/usr/bin/python3
"""Prints Markdown tables of where the time of one `run-scenario` went.

Usage: report_time.py POOL_DIRECTORY... [--kill-at SECONDS]   One output directory per machine."""

import argparse
import collections
import dataclasses
import gzip
import json
from collections.abc import Callable, Iterable, Sequence
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy

Json = dict[str, Any]
BUCKETS_PER_OCTAVE = 32


@dataclasses.dataclass
class Machine:
    name: str
    directory: Path
    samples: list[Json]
    summaries: list[Json]

    def compute_rates(self, start_time: float, end_time: float) -> Json:
        """Returns each counter's growth per second."""
        first, *_, last = [row for row in self.samples if start_time <= row["time"] <= end_time]
        seconds = last["time"] - first["time"]
        rates = {key: (last[key] - first.get(key, 0)) / seconds for key in last}
        # The kernel counts a thread that waits in io_uring as iowait, also for a socket.
        rates["idle"] += rates["iowait"]
        return collections.defaultdict(float, rates)


def read_json_lines(path: Path) -> list[Json]:
    """A machine that has lost power leaves its samples uncompressed."""
    lines = gzip.open(path) if path.suffix == ".gz" else path.open("rb")
    return [json.loads(line) for line in lines if line.endswith(b"\n")]


def read_machine(directory: Path) -> Machine:
    (path,) = directory.glob("machine-*.jsonl*")
    summaries = [
        json.load(gzip.open(end_file.with_suffix(".json.gz")))["summary"]
        for end_file in directory.glob("host-*.end")
    ]
    name = path.name.removeprefix("machine-").partition(".")[0]
    return Machine(name, directory, read_json_lines(path), summaries)


def print_table(header: str, rows: Iterable[Sequence[object]]) -> None:
    print(f"\n| {header} |\n|" + " --- |" * (header.count("|") + 1))
    for row in rows:
        cells = [
            f"{float(f'{cell:.3g}'):g}" if isinstance(cell, float) else str(cell) for cell in row
        ]
        print(f"| {' | '.join(cells)} |")


def find_first_time(samples: list[Json], predicate: Callable[[Json], bool]) -> float:
    return float(next((row["time"] for row in samples if predicate(row)), numpy.inf))


def describe_phase(label: str, origin: float, end_times: dict[str, float]) -> list[object]:
    seconds = [time - origin for time in end_times.values()]
    quantiles = numpy.quantile(seconds or [numpy.nan], [0.5, 0.9, 1], method="inverted_cdf")
    last_names = sorted(end_times, key=end_times.__getitem__)[-3:]
    return [label, len(seconds), *map(float, quantiles), ", ".join(reversed(last_names))]


def list_phases(
    hosts: list[Machine], pool: list[Json], times: dict[str, float]
) -> Iterable[list[object]]:
    join_times: dict[str, float] = {}
    rebuild_times: dict[str, float] = {}
    for row in pool:
        for server in row["servers"]:
            if server["state"] == "up" and server["capacity_device_iops"] > 0:
                join_times.setdefault(server["name"], row["time"])
            if server["rebuild"] and row["time"] > times["kill"]:
                rebuild_times[server["name"]] = row["time"]
    yield describe_phase("a server is up and measured", times["launch"], join_times)
    connection_times = {
        f"connection {count}": find_first_time(
            pool, lambda row: bool(row["status"]["hosts_connected"] >= count)
        )
        for count in range(1, max(row["status"]["host_count"] for row in pool) + 1)
    }
    yield describe_phase("a host is connected", times["launch"], connection_times)[:-1] + [""]
    attach_times = {
        host.name: max(host.samples, key=itemgetter("export_count"))["time"] for host in hosts
    }
    yield describe_phase("a machine's disks are attached", times["ready"], attach_times)
    yield describe_phase("a server has rebuilt its part", times["kill"], rebuild_times)
    read_back_times = {
        log.name.removesuffix(".log.gz"): numpy.inf
        for host in hosts
        for log in host.directory.glob("host-*.log.gz")
    }
    for host in hosts:
        for path in host.directory.glob("host-*.end"):
            read_back_times[path.stem] = float(path.read_text())
    yield describe_phase("a host has drained and read back", times["end"], read_back_times)


def describe_machine_time(label: str, rates: list[Json]) -> list[object]:
    def compute_mean(*keys: str) -> float:
        return float(numpy.mean([sum(row[key] for key in keys) for row in rates]))

    processes = [compute_mean("node_user"), compute_mean("node_system")]
    processes.append(compute_mean("load_user", "load_system"))
    other = compute_mean("user", "nice", "system", "irq", "softirq") - sum(processes)
    states = [compute_mean(key) for key in ("steal", "idle", "loop_run", "loop_wait")]
    transfers = [compute_mean("device_busy"), compute_mean("sent_bytes") / 1e6]
    return [label, len(rates), *processes, other, *states, *transfers]


def list_client_latencies(hosts: list[Machine]) -> Iterable[list[object]]:
    counts: dict[str, collections.Counter[int]] = collections.defaultdict(collections.Counter)
    for summary in (summary for host in hosts for summary in host.summaries):
        for name, group in summary["groups"].items():
            counts[name].update(dict(group["storm_latency"]["counts"]))
    for name, histogram in sorted(counts.items()):
        buckets = sorted(histogram)
        if not buckets:
            continue
        totals = numpy.cumsum([histogram[bucket] for bucket in buckets])
        indexes = numpy.searchsorted(totals, totals[-1:] * [0.5, 0.99])
        yield [name, *(2 ** (buckets[index] / BUCKETS_PER_OCTAVE) / 1e3 for index in indexes)]


def list_latency_parts(latency: Json) -> Iterable[list[object]]:
    keys = [f"{part}_seconds" for part in ("p50", "p99", "mean", "host", "network", "device")]
    for operation, parts in latency.items():
        yield [operation, *(parts[key] * 1e3 for key in keys if parts)]


def list_slowest_servers(servers: list[Json], rates: dict[str, Json]) -> Iterable[list[object]]:
    servers = [server for server in servers if server["latency"]["write"]]
    servers.sort(key=lambda server: float(server["latency"]["write"]["mean_seconds"]))
    count = len(servers)
    for rank in sorted({0, count // 2, 9 * count // 10, *range(count)[-3:]}):
        server = servers[rank]
        write, row = server["latency"]["write"], rates[server["name"]]
        parts = [write[f"{part}_seconds"] * 1e3 for part in ("network", "device")]
        states = [row[key] for key in ("steal", "idle", "loop_run", "loop_wait")]
        yield [rank, server["name"], int(server["device_iops"]), *parts, *states]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--kill-at", type=float, default=numpy.inf)
    arguments = parser.parse_args()
    machines = [read_machine(directory) for directory in arguments.directories]
    hosts = [machine for machine in machines if machine.name.startswith("host-")]
    (control,) = [machine.directory for machine in machines if machine.name == "manager-0"]
    pool = read_json_lines(control / "pool.jsonl.gz")
    start_time = float((control / "start-time").read_text())
    plan = next(summary for host in hosts for summary in host.summaries)["plan"]
    times = {
        "launch": min(machine.samples[0]["time"] for machine in machines),
        "ready": float((control / "ready-time").read_text()),
        "kill": start_time + arguments.kill_at,
        "end": start_time + plan["duration"],
    }
    print_table("Phase, s | Count | Half | 90% | Last | Last ones", list_phases(hosts, pool, times))

    period = (start_time + plan["storm"]["start"], min(times["kill"], times["end"]))
    rates = {machine.name: machine.compute_rates(*period) for machine in machines}
    rows = []
    for role in ("server", "host", "coordinator", "manager"):
        role_rates = [row for name, row in rates.items() if name.startswith(role)]
        role_rates.sort(key=itemgetter("idle"), reverse=True)
        count = -(-9 * len(role_rates) // 10)
        rows.append(describe_machine_time(f"{role}s, the most idle 90%", role_rates[:count]))
        if role_rates[count:]:
            rows.append(describe_machine_time(f"{role}s, the others", role_rates[count:]))
    print_table(
        "Cores in the storm | Count | Nodes, user | Nodes, kernel | Load generator | Other | Stolen"
        " | Idle | Loops run | Loops wait for a core | Drive busy | MB/s sent",
        rows,
    )
    sample = [row for row in pool if row["time"] <= period[1]][-1]
    print_table("Group, ms | p50 | p99", list_client_latencies(hosts))
    print_table(
        "Agents' requests, ms | p50 | p99 | Mean | In the host | In the network | In the server",
        list_latency_parts(sample["status"]["latency"]),
    )
    print_table(
        "Rank by write latency | Server | Units/s | In the network, ms | In the server, ms"
        " | Cores stolen | Idle | Loop runs | Loop waits for a core",
        list_slowest_servers(sample["servers"], rates),
    )


if __name__ == "__main__":
    main()
