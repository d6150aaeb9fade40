"""P3: while a path and a replica survive, I/O stalls at most 10 seconds and never fails."""

import numpy as np

from audit.history import History, Interval, Outcome, Table, Violation
from audit.timeline import OUTAGE_KINDS, Timeline, find_overlaps, merge_intervals

MAX_STALL_SECONDS = 10.0
# A disk that can queue more sectors than this may need seconds to drain at its fair share.
DEEP_QUEUE_SECTORS = 2048


def find_completion_gaps(requests: Table) -> tuple[Table, Table]:
    """Returns the starts and ends of the intervals with a request pending and no completion."""
    ordered = requests[requests["end"].argsort()]
    oldest_starts = np.minimum.accumulate(ordered["start"][::-1])[::-1]
    return np.maximum(oldest_starts, np.append(-np.inf, ordered["end"][:-1])), ordered["end"]


def subtract_intervals(start: float, end: float, excluded: list[Interval]) -> list[Interval]:
    """`excluded` is sorted and disjoint."""
    remainder = []
    for excluded_start, excluded_end in excluded:
        if excluded_start < end and excluded_end > start:
            remainder.append((start, max(start, excluded_start)))
            start = min(end, excluded_end)
    return [*remainder, (start, end)]


def find_deposed_intervals(timeline: Timeline, host: str, disk: str) -> list[Interval]:
    """A move's nodes are the old and the new owner."""
    moves = [fault for fault in timeline.faults if fault.disk == disk]
    returns = [move.end for move in moves if move.nodes[1] == host]
    return [
        (move.start, min((time for time in returns if time > move.end), default=np.inf))
        for move in moves
        if move.nodes[0] == host
    ]


def find_failed_requests(requests: Table, timeline: Timeline, host: str, disk: str) -> Table:
    """Only a deposed host may return an error. A terminated agent may also disconnect."""
    deposed = find_deposed_intervals(timeline, host, disk)
    terminated = [
        # The log of a client that lost power ends at its last request before the fault.
        (fault.start - (MAX_STALL_SECONDS if fault.kind == "power_loss" else 0), fault.end)
        for fault in timeline.faults
        if host in fault.nodes and fault.kind in set(OUTAGE_KINDS) - {"pause", "partition"}
    ]
    ends, outcomes = requests["end"], requests["outcome"]
    failed: Table = requests[
        ((outcomes == Outcome.ERROR) & ~find_overlaps(ends, ends, deposed))
        | ((outcomes == Outcome.LOST) & ~find_overlaps(ends, ends, deposed + terminated))
    ]
    return failed


def find_stalls(
    starts: Table, ends: Table, outages: list[Interval]
) -> tuple[float, list[Interval]]:
    """Returns the longest wait outside `outages`, and the union of those that are too long."""
    longest_wait = 0.0
    stalls = []
    for index in (starts - ends).argsort():
        if ends[index] - starts[index] <= min(longest_wait, MAX_STALL_SECONDS):
            break
        for start, end in subtract_intervals(starts[index], ends[index], outages):
            longest_wait = max(longest_wait, end - start)
            if end - start > MAX_STALL_SECONDS:
                stalls.append((start, end))
    return longest_wait, merge_intervals(stalls)


def check_stalls(history: History, timeline: Timeline) -> tuple[list[Violation], dict[str, float]]:
    """A stall is a gap between completions or, unless the queue is deep, one request's latency."""
    disk = history.disk
    violations = []
    statistics: dict[str, float] = {}
    for host_index, host in enumerate(history.hosts):
        requests = history.requests[history.requests["host"] == host_index]
        for request in find_failed_requests(requests, timeline, host, disk.name):
            message = f"request {request['id']} on {host}: {Outcome(request['outcome']).name}"
            violations.append(Violation("P3", disk.name, request["end"], message))
        outages = merge_intervals(
            timeline.find_outages(host, disk.name)
            + find_deposed_intervals(timeline, host, disk.name)
        )
        waits = {"gap": find_completion_gaps(requests)}
        if disk.queue_depth * disk.max_length <= DEEP_QUEUE_SECTORS:
            waits["latency"] = requests["start"], requests["end"]
        for name, (starts, ends) in waits.items():
            longest_wait, stalls = find_stalls(starts, ends, outages)
            key = f"longest_{name}_seconds"
            statistics[key] = max(statistics.get(key, 0), longest_wait)
            for start, end in stalls:
                message = f"{name} over {MAX_STALL_SECONDS} s on {host} during {end - start:.1f} s"
                violations.append(Violation("P3", disk.name, start, message))
    return violations, statistics
