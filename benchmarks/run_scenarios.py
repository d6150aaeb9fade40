#!/usr/bin/env python3
"""Runs scenarios with several flowdisk programs in turn, and prints one line for each run.

The runs of one program execute side by side, each on its own cores. A line has the reservation
windows met (in all, on quiet hosts, and there by group), the lowest window, the utilization, the
longest stall, the broken promises, the cores that were busy, and the causes of the misses.
"""

import argparse
import json
import os
import queue
import shlex
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
QUIET_FIGURE = "quiet_windows_met_share"


def read_busy_seconds(cores: list[int]) -> float:
    names = {f"cpu{core}" for core in cores}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    # The columns are user, nice, system, irq and softirq.
    ticks = sum(int(row[column]) for row in rows if row[0] in names for column in (1, 2, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK")


def summarize_run(result: dict[str, Any], events: list[dict[str, Any]]) -> str:
    figures = result["figures"]
    groups = [
        f"{name.removeprefix(QUIET_FIGURE + '.')} {share:.1%}"
        for name, share in figures.items()
        if name.startswith(QUIET_FIGURE + ".") and share < 1
    ]
    broken = [promise["name"] for promise in result["promises"] if promise["status"] == "broken"]
    causes = Counter(event.get("cause") for event in events if event["type"] == "reservation_unmet")
    return (
        f"met {figures['windows_met_share']:.1%} quiet {figures[QUIET_FIGURE]:.1%}"
        f" ({', '.join(groups)}) lowest {figures.get('lowest_reservation_ratio', 1):.0%}"
        f" utilization {figures.get('utilization', 0):.0%}"
        f" stall {figures.get('longest_stall_seconds', 0):.1f} s"
        f" maps {figures.get('map_changes', 0):.0f} broken {','.join(broken) or 'none'}"
        f" causes {','.join(f'{cause}:{count}' for cause, count in causes.most_common(3))}"
    )


def run_scenario(program: Path, scenario: str, seed: int, lanes: queue.Queue[list[int]]) -> str:
    """`scenario` is a name under scenarios/, optionally followed by values of --set."""
    name, *overrides = shlex.split(scenario)
    cores = lanes.get()
    start_time, start_busy_seconds = time.monotonic(), read_busy_seconds(cores)
    with tempfile.TemporaryDirectory() as directory:
        process = subprocess.run(
            ["taskset", "--cpu-list", ",".join(map(str, cores))]
            + [str(ROOT / "build/release/flowdisk-load"), "run"]
            + [str(ROOT / f"scenarios/{name}.toml"), "--output", directory]
            + [f"--set={assignment}" for assignment in [f"seed={seed}", *overrides]],
            env={**os.environ, "FLOWDISK_PROGRAM": str(program.resolve())},
            capture_output=True,
            text=True,
        )
        busy_cores = (read_busy_seconds(cores) - start_busy_seconds) / (
            time.monotonic() - start_time
        )
        lanes.put(cores)
        if process.returncode not in (0, 1):
            return f"exit status {process.returncode}: {process.stderr[-200:]}"
        result = json.loads(Path(directory, "result.json").read_text())
        events = json.loads(Path(directory, "events.json").read_text())
    return f"{summarize_run(result, events)} cores {busy_cores:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios",
        nargs="+",
        metavar="SCENARIO",
        help="such as slow-third, or 'qos/zipf-slow-20 duration=40' with values of --set",
    )
    parser.add_argument("--program", action="append", type=Path, help="a flowdisk; repeatable")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the first run; the others count up")
    parser.add_argument("--cores", type=int, help="for each run; by default, all")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    core_count = arguments.cores or len(cores)
    if not 0 < core_count <= len(cores):
        parser.error(f"--cores {core_count}: expected 1 to {len(cores)}")
    lanes: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - core_count + 1, core_count):
        lanes.put(cores[first : first + core_count])
    with ThreadPoolExecutor(lanes.qsize()) as executor:
        for round_index in range(arguments.rounds):
            first_seed = arguments.seed + round_index * len(arguments.scenarios)
            for program in arguments.program or [Path(ROOT, "build/release/flowdisk")]:
                print(f"{program}, from seed {first_seed}", flush=True)
                futures = [
                    executor.submit(run_scenario, program, scenario, seed, lanes)
                    for seed, scenario in enumerate(arguments.scenarios, first_seed)
                ]
                for scenario, future in zip(arguments.scenarios, futures, strict=True):
                    print(f"{scenario}: {future.result()}", flush=True)


if __name__ == "__main__":
    main()
