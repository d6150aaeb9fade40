"""P4 and P5: limits, reservations and the reporting of misses, over sliding windows."""

from datetime import datetime

import numpy as np

from audit.disks import SECTOR_BYTES
from audit.history import CONNECTION_SHIFT, History, Interval, Outcome, Table, Violation
from audit.history import compute_transfer_sectors, compute_units
from audit.timeline import STATUS_DELAY, Timeline, find_overlaps, merge_intervals

WINDOW_SECONDS = 5.0
WINDOW_STEP = 0.1
# A paced request that arrives this close to a window's end may complete in the next window.
PACED_LATENCY_ALLOWANCE = 0.1


def sum_windows(times: Table, costs: Table, starts: Table, duration: float) -> Table:
    order = times.argsort()
    totals = np.append(0, costs[order].cumsum())
    first, last = np.searchsorted(times[order], [starts, starts + duration])
    sums: Table = totals[last] - totals[first]
    return sums


def describe_windows(
    promise: str, history: History, starts: Table, ratios: Table, subject: str
) -> list[Violation]:
    """Returns one violation for each series of overlapping windows."""
    violations = []
    for start, end in merge_intervals(zip(starts, starts + WINDOW_SECONDS)):
        series = ratios[(starts >= start) & (starts < end)]
        message = f"{len(series)} windows at {series.min():.2%} to {series.max():.2%} of {subject}"
        violations.append(Violation(promise, history.disk.name, start, message))
    return violations


def check_limits(history: History) -> tuple[list[Violation], dict[str, float]]:
    """Examines every window that starts at a completion.

    A client that runs late sees replies in a batch. A violation therefore counts only the replies
    that provably arrived in the window. The peak statistic counts them as the client saw them.
    """
    disk = history.disk
    requests = history.requests[history.requests["outcome"] == Outcome.OK]
    requests = requests[requests["end"].argsort()]
    starts, ends = requests["earliest_end"].copy(), requests["end"].copy()
    violations = []
    statistics = {}
    for subject, rate, costs in (
        ("limit", disk.limit, compute_units(requests)),
        ("bandwidth", disk.bandwidth, compute_transfer_sectors(requests) * SECTOR_BYTES),
    ):
        if rate == 0:
            continue
        budget = rate * WINDOW_SECONDS
        peak = sum_windows(ends, costs, ends, WINDOW_SECONDS).max(initial=0)
        statistics[f"peak_share_of_{subject}"] = peak / budget
        sums = sum_windows(ends, costs, starts, WINDOW_SECONDS)
        for index in np.flatnonzero(sums > budget):
            window = slice(*np.searchsorted(ends, [starts[index], starts[index] + WINDOW_SECONDS]))
            sums[index] = costs[window][starts[window] >= starts[index]].sum()
        exceeded = sums > budget
        violations += describe_windows(
            "P4", history, starts[exceeded], sums[exceeded] / budget, f"the {subject}"
        )
    return violations, statistics


def find_reported_intervals(timeline: Timeline, disk_name: str) -> list[Interval]:
    """Returns when the flow's status or an event declared the reservation unmet, with a cause."""
    intervals = [
        (sample["time"] - STATUS_DELAY, sample["time"])
        for sample in timeline.samples
        for flow in sample["flows"]
        if flow["disk"] == disk_name and flow["status"] == "unmet" and flow["reason"] != "none"
    ]
    for event in timeline.events:
        if event["type"] == "reservation_unmet" and event["disk"] == disk_name and event["cause"]:
            start = datetime.fromisoformat(event["time"]).timestamp()
            for fault in timeline.faults:
                is_skewed = fault.start - STATUS_DELAY <= start - fault.clock_offset <= fault.end
                if is_skewed and event["node"] in fault.nodes:
                    start -= fault.clock_offset
            intervals.append((start - STATUS_DELAY, start + event["duration_seconds"]))
    return intervals


def find_demanding_windows(requests: Table, timeline: Timeline) -> Table:
    """Returns the starts of the windows that lie within the lifetime of one connection."""
    starts = np.arange(timeline.start, timeline.end - WINDOW_SECONDS, WINDOW_STEP)
    is_connected = np.zeros(len(starts), dtype=bool)
    connections = requests["id"] >> CONNECTION_SHIFT
    for connection in np.unique(connections):
        selected = connections == connection
        first, last = requests["start"][selected].min(), requests["end"][selected].max()
        is_connected |= (starts >= first) & (starts + WINDOW_SECONDS <= last)
    demanding_starts: Table = starts[is_connected]
    return demanding_starts


def check_reservation(
    history: History, timeline: Timeline, reserved_device_iops: float
) -> tuple[list[Violation], dict[str, float]]:
    disk, requests = history.disk, history.requests
    if disk.reservation == 0:
        return [], {}
    starts = find_demanding_windows(requests, timeline)
    ends = starts + WINDOW_SECONDS
    units = compute_units(requests)
    is_ok = requests["outcome"] == Outcome.OK
    delivered = sum_windows(requests["end"][is_ok], units[is_ok], starts, WINDOW_SECONDS)
    expected = disk.reservation * WINDOW_SECONDS
    if disk.request_rate:
        # Each request of a paced reserved disk costs one unit.
        paced_units = int(disk.request_rate * (WINDOW_SECONDS - PACED_LATENCY_ALLOWANCE))
        expected = min(expected, paced_units)
    ratios = delivered / expected

    # A client that runs late demands nothing meanwhile.
    lag_seconds = np.zeros(len(starts))
    for lag_start, lag_end in history.client_lags:
        lag_seconds += np.maximum(0, np.minimum(ends, lag_end) - np.maximum(starts, lag_start))
    is_missed = ratios < 1 - lag_seconds / WINDOW_SECONDS
    exemptions = timeline.find_overloads(reserved_device_iops)
    for host in history.hosts:
        exemptions += timeline.find_failovers(host, disk.name)
    is_binding = ~find_overlaps(starts, ends, exemptions)
    is_broken = is_missed & is_binding
    is_reported = find_overlaps(starts, ends, find_reported_intervals(timeline, disk.name))
    is_silent = is_missed & ~is_reported
    violations = describe_windows("P5", history, starts[is_broken], ratios[is_broken], "the demand")
    violations += describe_windows(
        "reporting", history, starts[is_silent], ratios[is_silent], "the demand, without a report"
    )
    return violations, {
        "windows": len(starts),
        "binding_windows": int(is_binding.sum()),
        "binding_windows_missed": int(is_broken.sum()),
        "binding_windows_short_by_client_lag": int((is_binding & ~is_missed & (ratios < 1)).sum()),
        "windows_missed": int(is_missed.sum()),
        "windows_missed_unreported": int(is_silent.sum()),
    }
