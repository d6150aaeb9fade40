#!/usr/bin/python3
"""Judges one `run-scenario`, and prints the windows met by the stolen CPU time of each host.

Usage: report_windows.py POOL_DIRECTORY... -- SCENARIO [OPTION]...
The directories are as for report_time.py. The rest goes to the `flowdisk-load judge` in PATH."""

import gzip
import json
import math
import subprocess
import sys
import tempfile
from pathlib import Path

from report_time import Json, Machine, print_table, read_machine

CPU_STATES = "user nice system idle irq softirq steal".split()
STOLEN_SHARE_RANGES = {"under 25%": (0, 0.25), "25 to 37.5%": (0.25, 0.375), "more": (0.375, 1)}


def judge_hosts(hosts: list[Machine], judge_arguments: list[str], events: bytes) -> Json:
    """Returns the verdict's figures, and its text as `report`."""
    paths = [path for host in hosts for path in host.directory.glob("host-*.end")]
    with tempfile.TemporaryDirectory() as directory:
        events_path = Path(directory, "events.json")
        events_path.write_bytes(events)
        command = ["flowdisk-load", "judge", *judge_arguments, "--output", directory]
        command += ["--events", str(events_path)]
        command += [str(path.with_suffix(".json.gz")) for path in paths]
        # The exit status is the verdict.
        report = subprocess.run(command, check=False, stdout=subprocess.PIPE, text=True).stdout
        figures = json.loads(Path(directory, "result.json").read_text())["figures"]
        return {**figures, "report": report}


def compute_stolen_share(machine: Machine, start_time: float, end_time: float) -> float:
    rates = machine.compute_rates(start_time, end_time)
    return float(rates["steal"] / sum(rates[state] for state in CPU_STATES))


def main() -> None:
    separator_index = sys.argv.index("--")
    machines = [read_machine(Path(directory)) for directory in sys.argv[1:separator_index]]
    judge_arguments = sys.argv[separator_index + 1 :]
    hosts = [machine for machine in machines if machine.summaries]
    (control,) = [machine.directory for machine in machines if machine.name == "manager-0"]
    events = gzip.decompress((control / "events.json.gz").read_bytes())
    print(judge_hosts(hosts, judge_arguments, events)["report"])

    start_time = float((control / "start-time").read_text())
    plan = hosts[0].summaries[0]["plan"]
    period = (start_time + plan["idle"]["end"], start_time + plan["duration"])
    shares = {machine.name: compute_stolen_share(machine, *period) for machine in machines}
    rows = []
    for label, (low, high) in STOLEN_SHARE_RANGES.items():
        names = {name for name, share in shares.items() if low <= share < high}
        selected = [host for host in hosts if host.name in names]
        figures = judge_hosts(selected, judge_arguments, events) if selected else {}
        server_count = sum(name.startswith("server-") for name in names)
        met_share = figures.get("windows_met_share", math.nan)
        rows.append([label, server_count, len(selected), f"{met_share:.2%}"])
    print_table("CPU time stolen | Servers | Host machines | Windows met", rows)


if __name__ == "__main__":
    main()
