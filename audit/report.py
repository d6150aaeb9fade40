"""Checks a record against every promise and formats the verdict."""

import functools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from audit.check_data import check_data
from audit.check_rates import check_limits, check_reservation
from audit.check_snapshots import check_snapshots
from audit.check_stalls import check_stalls
from audit.disks import DISKS, Disk
from audit.history import Operation, Outcome, Violation, load_history
from audit.timeline import Timeline, load_timeline

PROMISES = ("P1", "P2", "P3", "P4", "P5", "reporting")
PROCESS_COUNT = 4
MAX_LISTED_VIOLATIONS = 40


@dataclass(frozen=True)
class Report:
    timeline: Timeline
    violations: list[Violation]
    statistics: dict[str, dict[str, float]]


def check_disk(
    record_directory: Path, timeline: Timeline, reserved_device_iops: float, disk: Disk
) -> tuple[list[Violation], dict[str, float]]:
    history = load_history(record_directory, disk)
    is_ok = history.requests["outcome"] == Outcome.OK
    if not is_ok.any():
        return [Violation("P3", disk.name, timeline.start, "no request succeeded")], {}
    is_write = history.requests["operation"] != Operation.READ
    snapshots = check_snapshots(record_directory, timeline, history)
    violations = [
        *history.protocol_violations,
        *check_data(history, snapshots.accesses, timeline.end),
    ]
    statistics: dict[str, float] = {
        "reads": int((is_ok & ~is_write).sum()),
        "writes": int((is_ok & is_write).sum()),
        "writes_in_doubt": int((~is_ok & is_write).sum()),
    }
    for new_violations, new_statistics in (
        check_stalls(history, timeline),
        (snapshots.violations, snapshots.statistics),
        check_limits(history),
        check_reservation(history, timeline, reserved_device_iops),
    ):
        violations += new_violations
        statistics |= new_statistics
    return violations, statistics


def check_aggregated_policy(
    record_directory: Path, disks: tuple[Disk, ...], policy: str
) -> tuple[list[Violation], dict[str, float]]:
    """Checks the limits on the requests of all disks of `policy` together."""
    histories = [
        load_history(record_directory, disk) for disk in disks if disk.aggregated_policy == policy
    ]
    requests = np.concatenate([history.requests for history in histories])
    combined_disk = replace(histories[0].disk, name=policy)
    return check_limits(replace(histories[0], disk=combined_disk, requests=requests))


def check_record(record_directory: Path, disks: tuple[Disk, ...] = DISKS) -> Report:
    timeline = load_timeline(record_directory)
    reserved_device_iops = sum(disk.reservation * (2 - disk.read_fraction) for disk in disks)
    check = functools.partial(check_disk, record_directory, timeline, reserved_device_iops)
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        results = {disk.name: result for disk, result in zip(disks, executor.map(check, disks))}
    for policy in sorted({disk.aggregated_policy for disk in disks} - {""}):
        results[policy] = check_aggregated_policy(record_directory, disks, policy)
    violations = [violation for violations, _ in results.values() for violation in violations]
    violations.sort(key=lambda violation: violation.time)
    return Report(timeline, violations, {name: result[1] for name, result in results.items()})


def format_report(report: Report) -> str:
    timeline = report.timeline
    fault_counts = Counter(fault.kind for fault in timeline.faults)
    lines = [f"{timeline.end - timeline.start:.0f} s, faults: {dict(fault_counts.most_common())}"]
    for name, statistics in report.statistics.items():
        values = " ".join(f"{key}={round(value, 4)}" for key, value in statistics.items())
        lines.append(f"{name}: {values}")
    for promise in PROMISES:
        violations = [violation for violation in report.violations if violation.promise == promise]
        verdict = f"BROKEN, {len(violations)} violations" if violations else "held"
        lines.append(f"{promise}: {verdict}")
        lines += [
            f"  at {violation.time - timeline.start:.2f} s, {violation.disk}: {violation.message}"
            for violation in violations[:MAX_LISTED_VIOLATIONS]
        ]
    return "\n".join(lines)
