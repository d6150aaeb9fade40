#!/usr/bin/python3
"""Prints this machine's cumulative CPU, device and network counters once a second, as JSON lines.

Usage: sample_machine.py RUN_DIRECTORY NODE_NAME...   RUN_DIRECTORY is that of `nodes`."""

import collections
import contextlib
import json
import os
import sys
import time
from pathlib import Path

CPU_STATES = "user nice system idle iowait irq softirq steal".split()
INTERFACE_COUNTERS = {
    "sent_bytes": "tx_bytes",
    "sent_packets": "tx_packets",
    "received_packets": "rx_packets",
}
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_process_seconds(run_directory: Path) -> dict[str, float]:
    """Sums the CPU time of the nodes and load generators, and the nodes' waits for a core."""
    node_pids = {path.read_text().strip() for path in run_directory.glob("*.pid")}
    seconds: dict[str, float] = collections.defaultdict(float)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            head, _, tail = (process / "stat").read_text().rpartition(")")
            if process.name not in node_pids and not head.endswith("(flowdisk-load"):
                continue
            kind = "node" if process.name in node_pids else "load"
            fields = tail.split()
            seconds[f"{kind}_user"] += int(fields[11]) / TICKS_PER_SECOND
            seconds[f"{kind}_system"] += int(fields[12]) / TICKS_PER_SECOND
            if kind == "node":
                run_time, wait_time, _ = (process / "schedstat").read_text().split()
                seconds["loop_run"] += int(run_time) / 1e9
                seconds["loop_wait"] += int(wait_time) / 1e9
    return seconds


def read_counters(run_directory: Path, names: list[str]) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    devices = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    counters["device_busy"] = max(int(fields[12]) for fields in devices) / 1000
    counters["device_writes"] = max(int(fields[7]) for fields in devices)
    for key, name in INTERFACE_COUNTERS.items():
        paths = Path("/sys/class/net").glob(f"*/statistics/{name}")
        counters[key] = max(int(path.read_text()) for path in paths)
    counters["export_count"] = sum(
        len(list(Path("/run/flowdisk", name).glob("*.sock"))) for name in names
    )
    return {"time": time.time(), **counters, **read_process_seconds(run_directory)}


def main() -> None:
    while True:
        counters = read_counters(Path(sys.argv[1]), sys.argv[2:])
        print(json.dumps({key: round(value, 3) for key, value in counters.items()}), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
