"""A snapshot is one read of its whole disk at an instant of its command, and never changes."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from audit.check_data import ACCESS_TYPE, UNRANKED, build_accesses
from audit.check_stalls import check_stalls
from audit.disks import get_frozen_sector_count
from audit.history import History, Outcome, Table, Violation, load_history
from audit.timeline import Snapshot, Timeline


@dataclass(frozen=True)
class SnapshotResult:
    violations: list[Violation]
    # To be checked together with the accesses of the disk.
    accesses: Table
    statistics: dict[str, float]


def convert_to_accesses(reads: Table, snapshot: Snapshot, origin: History) -> Table:
    """The instant is no earlier than the start of any write that the snapshot holds."""
    requests = origin.requests
    write_starts = requests["start"][np.isin(requests["id"], reads["value"])]
    _, indices = np.unique(reads[["first_sector", "end_sector", "value"]], return_index=True)
    accesses: Table = reads[indices]
    accesses["start"] = write_starts.max(initial=snapshot.start) - origin.clock_error
    accesses["end"] = snapshot.end + origin.clock_error
    accesses["rank"] = UNRANKED
    return accesses


def find_changed_sectors(reads: Table, sector_count: int) -> Table:
    lowest = np.full(sector_count, np.iinfo(np.int64).max)
    highest = np.full(sector_count, np.iinfo(np.int64).min)
    for first, end, value in np.unique(reads[["first_sector", "end_sector", "value"]]):
        lowest[first:end] = np.minimum(lowest[first:end], value)
        highest[first:end] = np.maximum(highest[first:end], value)
    return np.flatnonzero(lowest < highest)


def check_snapshot(
    record_directory: Path, timeline: Timeline, snapshot: Snapshot, origin: History
) -> SnapshotResult:
    sector_count = get_frozen_sector_count(snapshot.name, origin.disk)
    disk = replace(origin.disk, name=snapshot.name, sector_count=sector_count, queue_depth=1)
    history = load_history(record_directory, disk)
    violations, statistics = check_stalls(history, timeline)
    reads = build_accesses(history, np.zeros(len(history.requests)))
    reads = reads[reads["is_read"] & (reads["outcome"] == Outcome.OK)]
    for sector in find_changed_sectors(reads, sector_count)[:1]:
        violations.append(Violation("P1", disk.name, snapshot.end, f"sector {sector} has changed"))
    final_reads = reads[reads["end"] >= timeline.end]
    is_detached = any(fault.disk == snapshot.name for fault in timeline.faults)
    read_count = (final_reads["end_sector"] - final_reads["first_sector"]).sum()
    if snapshot.is_attached and not is_detached and read_count < sector_count:
        violations.append(Violation("P1", disk.name, timeline.end, "it was not read back"))
    return SnapshotResult(violations, convert_to_accesses(reads, snapshot, origin), statistics)


def check_snapshots(record_directory: Path, timeline: Timeline, origin: History) -> SnapshotResult:
    """Checks the snapshots and clones of the disk of `origin`."""
    results = [
        check_snapshot(record_directory, timeline, snapshot, origin)
        for snapshot in timeline.snapshots
        if snapshot.disk == origin.disk.name
    ]
    gaps = [result.statistics.get("longest_gap_seconds", 0) for result in results]
    statistics = {
        "snapshots_read": sum(len(result.accesses) > 0 for result in results),
        "longest_snapshot_gap_seconds": max(gaps, default=0),
    }
    return SnapshotResult(
        [violation for result in results for violation in result.violations],
        np.concatenate([np.empty(0, ACCESS_TYPE), *(result.accesses for result in results)]),
        statistics if results else {},
    )
