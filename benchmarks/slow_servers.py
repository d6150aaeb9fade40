#!/usr/bin/env python3
"""Runs the scenarios of slow and rebooting servers side by side, each on its own cores.

Needs 32 idle cores. Prints one line for each run: the reservation windows met, the lowest window,
the utilization, the longest stall, the broken promises, and the times of the servers' events.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The core count of each lane, and the scenarios that it runs in turn.
LANES = [
    (4, ["zipf-slow-20", "zipf-slow-20"]),
    (4, ["zipf-slow-42", "zipf-slow-60"]),
    (4, ["zipf-two-slow", "zipf-slow-60"]),
    (4, ["zipf-recovery"]),
    (4, ["rolling-reboot"]),
    (12, ["slow-server", "slow-server"]),
]
MAX_EVENT_COUNT = 6


def run_scenario(name: str, cores: list[int], seed: int, overrides: list[str]) -> str:
    """Returns the summary line of one run."""
    with tempfile.TemporaryDirectory() as directory:
        process = subprocess.run(
            ["taskset", "--cpu-list", ",".join(map(str, cores))]
            + [str(ROOT / "build/release/flowdisk-load"), "run"]
            + [str(ROOT / f"scenarios/qos/{name}.toml"), "--output", directory]
            + [f"--set={assignment}" for assignment in [f"seed={seed}", *overrides]],
            capture_output=True,
            text=True,
        )
        if process.returncode > 1:
            return f"{name}: exit status {process.returncode}: {process.stderr[-200:]}"
        result = json.loads(Path(directory, "result.json").read_text())
        events = json.loads(Path(directory, "events.json").read_text())
    server_events = []
    for event in events:
        event_time = datetime.fromisoformat(event["time"]).timestamp() - result["start_unix_time"]
        if event_time > 0 and event["type"].startswith("server_"):
            server_events.append(f"{event['type'].removeprefix('server_')}@{event_time:.1f}")
    figures = result["figures"]
    broken = [line.split()[0] for line in process.stdout.splitlines() if " BROKEN " in line]
    return (
        f"{name}: met {figures['windows_met_share']:.1%}"
        f" lowest {figures.get('lowest_reservation_ratio', 1):.0%}"
        f" utilization {figures['utilization']:.0%}"
        f" stall {figures['longest_stall_seconds']:.1f} s"
        f" broken {broken} {' '.join(server_events[:MAX_EVENT_COUNT])}"
    )


def run_lane(names: list[str], cores: list[int], seed: int, overrides: list[str]) -> list[str]:
    return [run_scenario(name, cores, seed + index, overrides) for index, name in enumerate(names)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    free_cores = sorted(os.sched_getaffinity(0))
    required_count = sum(core_count for core_count, _ in LANES)
    if len(free_cores) < required_count:
        parser.error(f"{required_count} cores are required, but {len(free_cores)} are available")
    with ThreadPoolExecutor(len(LANES)) as executor:
        futures = []
        for core_count, names in LANES:
            cores, free_cores = free_cores[:core_count], free_cores[core_count:]
            futures.append(executor.submit(run_lane, names, cores, arguments.seed, arguments.set))
        for future in futures:
            print("\n".join(future.result()))


if __name__ == "__main__":
    main()
