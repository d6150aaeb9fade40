"""Runs `flowdisk-load run` on a scenario given as Python values, and evaluates its client
record."""

import json
import os
import shutil
import subprocess
import tempfile
from collections import Counter
from datetime import datetime
from pathlib import Path

WINDOW_SECONDS = 5


def format_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def read_cpu_ticks():
    """Returns the idle and total ticks of the cores that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    return sum(row[3] + row[4] for row in ticks), sum(map(sum, ticks))


def make_groups(prefix, count, host_count, **keys):
    """Returns one group per disk, so that the result has each disk's completions."""
    return [
        dict(name=f"{prefix}{index}", count=1, hosts=f"host-{index % host_count}", **keys)
        for index in range(count)
    ]


class ScenarioResult:
    def __init__(self, directory):
        self.result = json.loads((directory / "result.json").read_text())
        self.figures = self.result["figures"]
        self.statuses = json.loads((directory / "status.json").read_text())
        self.events = json.loads((directory / "events.json").read_text())
        for event in self.events:
            unix_time = datetime.fromisoformat(event["time"]).timestamp()
            event["seconds"] = unix_time - self.result["start_unix_time"]

    def get_promise(self, name):
        return next(entry for entry in self.result["promises"] if entry["name"] == name)

    def get_status(self, seconds):
        return min(self.statuses, key=lambda status: abs(status["time"] - seconds))

    def get_reserved_share(self, seconds):
        status = self.get_status(seconds)
        return status["reserved_device_iops"] / status["capacity_device_iops"]

    def list_groups(self, prefix):
        return [group for name, group in self.result["groups"].items() if name.startswith(prefix)]

    def get_max_latency(self, prefix):
        return (
            max(max(group["max_latency_microseconds"]) for group in self.list_groups(prefix)) / 1e6
        )

    def list_windows(self, prefix, start, end):
        """Returns (start time, share of the reservation) of each window of closed-loop groups."""
        step = self.result["interval_seconds"]
        length = round(WINDOW_SECONDS / step)
        return [
            (
                index * step,
                sum(group["units"][index : index + length]) / WINDOW_SECONDS / group["reservation"],
            )
            for group in self.list_groups(prefix)
            for index in range(round(start / step), round(end / step) - length + 1)
        ]

    def print_events(self):
        for event in self.events:
            if event["type"].startswith("server_") and event["seconds"] > 0:
                print(f"{event['seconds']:6.1f} s: {event['message']}")
        print("causes:", dict(Counter(event["cause"] for event in self.events if "cause" in event)))


def run_scenario(duration, cluster, groups, faults=(), on_workload_start=None, **keys):
    """on_workload_start(directory) is called once; the cluster's files are below `directory`."""
    cluster = dict(hosts=3, coordinators=1, managers=1, etcd=1, server_size="256M") | cluster
    groups = [dict(working_set="2M", sizes="32K", read_back=False) | group for group in groups]
    scenario = dict(
        duration=duration, seed=int(os.environ.get("SEED", 1)), cluster=cluster, group=groups
    )
    scenario |= keys | ({"fault": list(faults)} if faults else {})
    with tempfile.TemporaryDirectory(prefix="s") as name:
        directory = Path(name)
        path = directory / "scenario.toml"
        path.write_text(
            "".join(f"{key} = {format_toml(value)}\n" for key, value in scenario.items())
        )
        idle_ticks, total_ticks = read_cpu_ticks()
        process = subprocess.Popen(
            [
                "timeout",
                "280",
                "flowdisk-load",
                "run",
                path,
                "--threads=1",
                "--output",
                directory / "output",
            ],
            env=os.environ | {"TMPDIR": name},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            for line in process.stdout:
                print(line, end="", flush=True)
                if line.startswith("Running the workload") and on_workload_start:
                    on_workload_start(directory)
        except BaseException:
            process.terminate()
            raise
        finally:
            exit_status = process.wait()
        if exit_status not in (0, 1):
            raise RuntimeError(f"flowdisk-load exited with status {exit_status}")
        final_idle_ticks, final_total_ticks = read_cpu_ticks()
        print(
            "CPU usage:"
            f" {1 - (final_idle_ticks - idle_ticks) / (final_total_ticks - total_ticks):.0%}"
        )
        if log_directory := os.environ.get("KEEP_LOGS"):
            shutil.copytree(directory / "output", log_directory, dirs_exist_ok=True)
        result = ScenarioResult(directory / "output")
    result.print_events()
    return result


def describe_windows(windows, threshold=0.97):
    """Returns the number of windows below `threshold`, and a summary."""
    missed = [start for start, share in windows if share < threshold]
    text = (
        f"{len(missed)} of {len(windows)} windows missed, the lowest at"
        f" {min(share for _, share in windows):.0%}"
    )
    return len(missed), text + (f", the last starting at {max(missed):.1f} s" if missed else "")


def make_options(**defaults):
    """Returns a function that adds one typed option per keyword to an argument parser."""

    def add_options(parser):
        for name, value in defaults.items():
            parser.add_argument(f"--{name.replace('_', '-')}", type=type(value), default=value)

    return add_options
