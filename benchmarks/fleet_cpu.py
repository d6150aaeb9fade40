#!/usr/bin/python3
"""Runs a scenario with `flowdisk-load run`, and prints each role's use of the CPUs in one interval.

Example: fleet_cpu.py --start 20 --seconds 20 scenarios/local-fleet.toml --set seed=2
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
from scenario_load import LOAD_PROGRAM

ROLES = ("host", "server", "coordinator", "manager")
# An agent that uses more of a core counts as a busy host.
MIN_BUSY_CORES = 0.03
FIGURES = ("windows_met_share", "utilization", "storm_device_units", "worst_storm_p99_seconds")


def find_processes(directory: str) -> dict[int, str]:
    """Returns the role of each process whose command line names `directory`."""
    roles = {}
    for process in psutil.process_iter(["name", "cmdline"]):
        words = process.info["cmdline"] or []
        if any(directory in word for word in words):
            roles[process.pid] = next((role for role in ROLES if role in words), process.name())
    return roles


def read_scheduler_counters(process_id: int) -> list[int]:
    """Returns the ns on a CPU, the ns in a run queue and the time slices of all threads."""
    rows = [[0, 0, 0]]
    for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            rows.append([int(word) for word in path.read_text().split()])
    return [sum(column) for column in zip(*rows)]


def measure_roles(directory: str, seconds: float) -> list[str]:
    roles = find_processes(directory)
    start_steal = psutil.cpu_times().steal
    start = {pid: (time.monotonic(), read_scheduler_counters(pid)) for pid in roles}
    time.sleep(seconds)
    rates: dict[str, list[list[float]]] = collections.defaultdict(list)
    for pid, (start_time, start_counters) in start.items():
        counters = zip(read_scheduler_counters(pid), start_counters)
        row = [max(0, new - old) / (time.monotonic() - start_time) for new, old in counters]
        is_busy_host = roles[pid] == "host" and row[0] > MIN_BUSY_CORES * 1e9
        rates["busy host" if is_busy_host else roles[pid]].append(row)
    lines = ["| Role | Processes | Cores | Waiting cores | Time slices/s |"]
    for role, rows in sorted(rates.items()):
        run, wait, slices = (sum(column) for column in zip(*rows))
        lines.append(
            f"| {role} | {len(rows)} | {run / 1e9:.2f} | {wait / 1e9:.2f} | {slices:.0f} |"
        )
    return [*lines, f"stolen cores: {(psutil.cpu_times().steal - start_steal) / seconds:.2f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--start", type=float, default=20, help="seconds into the workload")
    parser.add_argument("--seconds", type=float, default=20)
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="fleet-") as directory:
        output = Path(directory) / "output"
        command = [LOAD_PROGRAM, "run", *arguments, "--output", output]
        environment = {**os.environ, "TMPDIR": directory}
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as load:
            assert load.stderr is not None
            lines = []
            for line in load.stderr:
                print(line, end="", flush=True)
                if line.startswith("Running the workload"):
                    time.sleep(options.start)
                    lines = measure_roles(directory, options.seconds)
        figures = json.loads((output / "result.json").read_text())["figures"]
    print(*lines, sep="\n")
    print(", ".join(f"{name} {figures[name]:.6g}" for name in FIGURES if name in figures))
    raise SystemExit(load.returncode)


if __name__ == "__main__":
    main()
