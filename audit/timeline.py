"""The faults and status samples of a run, and the exemptions that the promises derive from them."""

import itertools
import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from audit.history import Interval, Table

FAILOVER_SECONDS = 10.0
# A status sample or an event may trail the pool's state by this long.
STATUS_DELAY = 2.0
# Faults during which a node serves nothing.
OUTAGE_KINDS = ("kill", "stop", "pause", "wipe", "power_loss", "partition")


@dataclass(frozen=True)
class Fault:
    """`kind` is an outage kind, `cut_path`, `cut_all_paths`, `slow` or `move`.

    Any other kind, such as packet loss, exempts nothing.
    """

    kind: str
    nodes: list[str]
    start: float
    end: float
    speed: float = 1.0
    disk: str = ""
    # Seconds by which the nodes' wall clocks are ahead. It must exceed the run's duration.
    clock_offset: float = 0.0
    detail: str = ""

    def get_failed_nodes(self, role: str) -> set[str]:
        nodes = self.nodes if self.kind in OUTAGE_KINDS else []
        return {node for node in nodes if node.startswith(role)}


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def find_overlaps(starts: Table, ends: Table, intervals: Iterable[Interval]) -> Table:
    """Returns whether each range from `starts` to `ends` overlaps any of `intervals`."""
    merged = np.array([*merge_intervals(intervals), (np.inf, np.inf)])
    overlaps: Table = merged[np.searchsorted(merged[:, 1], starts), 0] <= ends
    return overlaps


def count_failed_nodes(faults: list[Fault], role: str) -> int:
    return len({node for fault in faults for node in fault.get_failed_nodes(role)})


@dataclass(frozen=True)
class Timeline:
    start: float
    end: float
    server_count: int
    coordinator_count: int
    etcd_count: int
    server_iops: int
    faults: list[Fault]
    # Objects with `time`, `status` and `flows`.
    samples: list[dict[str, Any]]
    events: list[dict[str, Any]]

    def find_intervals(self, predicate: Callable[[list[Fault]], bool]) -> list[Interval]:
        """Returns the intervals in which the active faults satisfy `predicate`."""
        times = sorted({time for fault in self.faults for time in (fault.start, fault.end)})
        return merge_intervals(
            (start, end)
            for start, end in zip(times, times[1:])
            if predicate([fault for fault in self.faults if fault.start <= start < fault.end])
        )

    def find_last_copy_faults(self) -> list[Interval]:
        """Returns the server faults that began before an erased server was rebuilt."""
        redundant_times = [
            sample["time"]
            for sample in self.samples
            if sample["status"]["degraded_groups"] == sample["status"]["unavailable_groups"] == 0
        ]
        faults = [fault for fault in self.faults if fault.get_failed_nodes("server")]
        faults.sort(key=lambda fault: fault.start)
        return [
            (fault.start, fault.end)
            for previous, fault in itertools.combinations(faults, 2)
            if previous.kind == "wipe"
            and not any(
                min(previous.end + STATUS_DELAY, previous.start + FAILOVER_SECONDS)
                < time
                < fault.start
                for time in redundant_times
            )
        ]

    def find_outages(self, host: str, disk: str) -> list[Interval]:
        """Returns the intervals in which P3's condition may be false for `disk` on `host`."""

        def is_outage(faults: list[Fault]) -> bool:
            failed_server_count = count_failed_nodes(faults, "server")
            has_quorum = 2 * count_failed_nodes(faults, "etcd") < self.etcd_count
            has_coordinator = count_failed_nodes(faults, "coordinator") < self.coordinator_count
            kinds = {fault.kind for fault in faults if host in fault.nodes}
            return (
                failed_server_count > (1 if has_quorum else 0)
                or not kinds.isdisjoint(OUTAGE_KINDS)
                or ("cut_all_paths" in kinds and not has_coordinator)
                or any(fault.disk == disk for fault in faults)
            )

        # A server that restarts without an etcd quorum stays down until the quorum returns.
        delayed_starts = [
            (fault.end, end)
            for start, end in self.find_intervals(
                lambda faults: 2 * count_failed_nodes(faults, "etcd") >= self.etcd_count
            )
            for fault in self.faults
            if fault.get_failed_nodes("server") and start <= fault.end <= end
            if fault.kind not in ("pause", "partition")
        ]
        return merge_intervals(
            self.find_intervals(is_outage) + self.find_last_copy_faults() + delayed_starts
        )

    def find_failovers(self, host: str, disk: str) -> list[Interval]:
        """Returns the intervals that P5 exempts. Recovery from a fault starts no new one."""
        intervals = [
            (start, end + FAILOVER_SECONDS) for start, end in self.find_outages(host, disk)
        ]
        cuts = [fault for fault in self.faults if "cut" in fault.kind and host in fault.nodes]
        for fault in self.faults:
            is_redirected = any(cut.start <= fault.start <= cut.end for cut in cuts)
            if (
                fault.get_failed_nodes("server")
                or fault.kind == "slow"
                or fault in cuts
                or (is_redirected and fault.get_failed_nodes("coordinator"))
            ):
                intervals.append((fault.start, fault.start + FAILOVER_SECONDS))
        return intervals

    def find_overloads(self, reserved_device_iops: float) -> list[Interval]:
        """Returns the intervals in which reservations exceed 90% of the live devices' speed."""

        def is_overloaded(faults: list[Fault]) -> bool:
            losses = {
                node: 1 - fault.speed
                for fault in faults
                for node in fault.nodes
                if fault.kind == "slow"
            }
            losses |= {node: 1 for fault in faults for node in fault.get_failed_nodes("server")}
            capacity = (self.server_count - sum(losses.values())) * self.server_iops
            return reserved_device_iops > 0.9 * capacity

        return self.find_intervals(is_overloaded)


def append_json_line(path: Path, value: dict[str, Any]) -> None:
    with path.open("a") as output:
        output.write(json.dumps(value) + "\n")


def read_json_lines(directory: Path, pattern: str) -> list[dict[str, Any]]:
    paths = sorted(directory.glob(pattern))
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def load_timeline(record_directory: Path) -> Timeline:
    return Timeline(
        **json.loads((record_directory / "run.json").read_text()),
        faults=[Fault(**fault) for fault in read_json_lines(record_directory, "faults*.jsonl")],
        samples=read_json_lines(record_directory, "samples.jsonl"),
        events=read_json_lines(record_directory, "events.jsonl"),
    )
