"""P1 and P2: every sector is a linearizable register with one writer at a time.

Each write has a unique value, so linearizability reduces to a comparison of zones. The zone of a
value runs from the first end to the last start among its write and its reads. If that end precedes
that start, the register must hold the value throughout, and no other zone may interrupt it.
"""

from collections.abc import Iterator

import numpy as np

from audit.history import CONNECTION_SHIFT, History, Operation, Outcome, Table, Violation
from audit.payload import CORRUPT_VALUE, ZERO_VALUE

ACCESS_TYPE = np.dtype(
    [(name, "i8") for name in ("id", "value")]
    + [(name, "i4") for name in ("first_sector", "end_sector", "rank")]
    + [("outcome", "i1"), ("is_read", "?"), ("start", "f8"), ("end", "f8")]
)


def rank_connections(requests: Table) -> Table:
    """Returns the index of each request's connection in the order of ownership.

    Connections are ordered by the start of their last successful request, or by their end.
    """
    _, connections = np.unique(requests["id"] >> CONNECTION_SHIFT, return_inverse=True)
    is_ok = requests["outcome"] == Outcome.OK
    last_success = np.full(connections.max() + 1, -np.inf)
    last_end = last_success.copy()
    np.maximum.at(last_success, connections[is_ok], requests["start"][is_ok])
    np.maximum.at(last_end, connections, requests["end"])
    keys = np.where(np.isfinite(last_success), last_success, last_end)
    ranks: Table = keys.argsort().argsort()[connections]
    return ranks


def find_minimum_after(keys: Table, values: Table, queries: Table) -> Table:
    """Returns, for each query, the minimum of the values whose key is greater."""
    order = keys.argsort(kind="stable")
    minima = np.minimum.accumulate(np.append(values[order], np.inf)[::-1])[::-1]
    result: Table = minima[np.searchsorted(keys[order], queries, side="right")]
    return result


def merge_attempts(accesses: Table, resends: dict[int, int]) -> Table:
    """Returns the accesses with one row for all attempts of a write, which takes effect once."""
    for previous_id, next_id in resends.items():
        is_previous = accesses["id"] == previous_id
        accesses["start"][accesses["id"] == next_id] = accesses["start"][is_previous]
        accesses["value"][accesses["value"] == previous_id] = next_id
    merged: Table = accesses[~np.isin(accesses["id"], list(resends))]
    return merged


def build_accesses(history: History, ranks: Table) -> Table:
    """Returns a row for the initial zeros, each modification and each run of a read."""
    requests = history.requests
    read_indices, run_starts, run_values = history.read_runs.T
    write_indices = np.flatnonzero(requests["operation"] != Operation.READ)
    indices = np.concatenate([read_indices, write_indices])
    source = requests[indices]
    accesses = np.zeros(len(indices), dtype=ACCESS_TYPE)
    accesses["id"] = source["id"]
    accesses["outcome"] = source["outcome"]
    accesses["rank"] = ranks[indices]
    accesses["start"] = source["start"] - history.uncertainty
    accesses["end"] = source["end"] + history.uncertainty
    accesses["value"] = np.where(source["operation"] == Operation.WRITE, source["id"], ZERO_VALUE)
    accesses["first_sector"] = source["offset"]
    accesses["end_sector"] = source["offset"] + source["length"]
    reads = accesses[: len(read_indices)]
    reads["is_read"] = True
    reads["value"] = run_values
    reads["first_sector"] = run_starts
    continued = np.flatnonzero(read_indices[1:] == read_indices[:-1])
    reads["end_sector"][continued] = run_starts[continued + 1]
    accesses = merge_attempts(accesses, history.resends)
    initial = (0, ZERO_VALUE, 0, history.disk.sector_count, -1, Outcome.OK, False, -2.0, -1.0)
    return np.append(np.array([initial], dtype=ACCESS_TYPE), accesses[accesses["start"].argsort()])


def split_by_sector(accesses: Table) -> Iterator[tuple[int, Table]]:
    """Yields the first sector and the accesses of each range that no access divides."""
    boundaries = np.union1d(accesses["first_sector"], accesses["end_sector"])
    first_ranges = np.searchsorted(boundaries, accesses["first_sector"])
    counts = np.searchsorted(boundaries, accesses["end_sector"]) - first_ranges
    indices = np.repeat(np.arange(len(accesses)), counts)
    ranges = np.arange(len(indices)) - np.repeat(counts.cumsum() - counts - first_ranges, counts)
    groups = np.split(indices[ranges.argsort(kind="stable")], np.bincount(ranges).cumsum()[:-1])
    for sector, group in zip(boundaries, groups):
        yield int(sector), accesses.take(group)


def bound_writes(accesses: Table) -> Table:
    """Returns the modifications, with `end` as the last moment at which each can take effect.

    That is the end of the first access by a later connection. The agent cannot know at once that a
    client has closed its socket, so only a later write bounds an abandoned one.
    """
    writes: Table = accesses.compress(~accesses["is_read"])
    completed = accesses.compress(accesses["outcome"] == Outcome.OK)
    acknowledged = completed.compress(~completed["is_read"])
    bounds = np.where(
        writes["outcome"] == Outcome.ABANDONED,
        find_minimum_after(acknowledged["rank"], acknowledged["end"], writes["rank"]),
        find_minimum_after(completed["rank"], completed["end"], writes["rank"]),
    )
    own_ends = np.where(writes["outcome"] == Outcome.OK, writes["end"], np.inf)
    writes["end"] = np.minimum(own_ends, bounds)
    return writes


def match_zero_reads(writes: Table, reads: Table) -> tuple[Table, Table]:
    """Returns the first and the last index in `writes` that each read of zeros may have seen.

    The first exceeds the last if there is none. `writes` is in order of start.
    """
    zero_reads = reads[reads["value"] == ZERO_VALUE]
    evidence = np.append(writes[writes["outcome"] == Outcome.OK], reads)
    evidence = evidence[evidence["value"] != ZERO_VALUE]
    indices = np.flatnonzero((writes["value"] == ZERO_VALUE) & (writes["start"] <= writes["end"]))
    overwrite_times = find_minimum_after(evidence["start"], evidence["end"], writes["end"][indices])
    first = np.searchsorted(np.maximum.accumulate(overwrite_times), zero_reads["start"])
    last = np.searchsorted(writes["start"][indices], zero_reads["end"], side="right") - 1
    return np.append(indices, len(writes))[first], indices[last]


def match_reads(writes: Table, reads: Table) -> tuple[Table, Table]:
    """Returns each read's index in `writes`, or -1, and whether several trims could explain it."""
    order = writes["value"].argsort()
    positions = np.searchsorted(writes["value"][order], reads["value"])
    sources = order[np.minimum(positions, len(order) - 1)]
    sources[writes["value"][sources] != reads["value"]] = -1
    is_ambiguous = np.zeros(len(reads), dtype=bool)
    is_zero = reads["value"] == ZERO_VALUE
    if is_zero.any():
        first, last = match_zero_reads(writes, reads)
        sources[is_zero] = np.where(first <= last, first, -1)
        is_ambiguous[is_zero] = first < last
    return sources, is_ambiguous


def find_zone_conflict(first_ends: Table, last_starts: Table) -> tuple[int, int] | None:
    """Returns two zones of which each has an access that precedes an access of the other."""
    order = first_ends.argsort(kind="stable")
    ends, starts = first_ends[order], last_starts[order]
    predecessor_counts = np.minimum(np.searchsorted(ends, starts), np.arange(len(ends)))
    latest_starts = np.append(-np.inf, np.maximum.accumulate(starts))
    conflicts = np.flatnonzero(latest_starts[predecessor_counts] > ends)
    if len(conflicts) == 0:
        return None
    newer = conflicts[0]
    return int(order[starts[: predecessor_counts[newer]].argmax()]), int(order[newer])


def find_late_reads(accesses: Table, reads: Table, sources: Table) -> Table:
    """Returns the reads of a fenced write that a later connection had already found absent.

    `sources` holds each read's write.
    """
    is_in_doubt = (sources["outcome"] == Outcome.LOST) | (sources["outcome"] == Outcome.ERROR)
    is_late = np.zeros(len(reads), dtype=bool)
    for write in np.unique(sources[is_in_doubt & (sources["value"] != ZERO_VALUE)]):
        is_later = (accesses["rank"] > write["rank"]) & (accesses["outcome"] == Outcome.OK)
        absence_times = accesses["end"][is_later & (accesses["value"] != write["value"])]
        is_after_absence = reads["start"] > absence_times.min(initial=np.inf)
        is_late |= (reads["value"] == write["value"]) & is_after_absence
    late_reads: Table = reads[is_late]
    return late_reads


def check_register(accesses: Table) -> tuple[str, float, str] | None:
    """Returns the promise, time and description of one sector's first violation."""
    writes, reads = bound_writes(accesses), accesses.compress(accesses["is_read"])
    sources, is_ambiguous = match_reads(writes, reads)
    for read in reads[sources < 0]:
        names = {ZERO_VALUE: "zeros in place of written data", CORRUPT_VALUE: "corrupt data"}
        content = names.get(read["value"], f"the unknown value {read['value']}")
        return "P1", read["end"], f"read {read['id']} returned {content}"
    for read in reads[writes["start"][sources] > np.minimum(reads["end"], writes["end"][sources])]:
        return "P2", read["end"], f"read {read['id']} saw fenced or future write {read['value']}"
    for read in find_late_reads(accesses, reads, writes.take(sources)):
        return "P2", read["end"], f"write {read['value']} took effect after the next owner's access"

    # A read of zeros with several possible sources forms a zone of its own.
    sources[is_ambiguous] = len(writes) + np.arange(is_ambiguous.sum())
    zones = np.append(writes, reads[is_ambiguous])
    first_ends, last_starts = zones["end"].copy(), zones["start"].copy()
    np.minimum.at(first_ends, sources, reads["end"])
    np.maximum.at(last_starts, sources, reads["start"])
    took_effect = zones["outcome"] == Outcome.OK
    took_effect[sources] = True
    # Such a read may lie within the zone of a trim, so the two kinds are checked separately.
    for selected in (~zones["is_read"], zones["is_read"] | (zones["value"] != ZERO_VALUE)):
        selected &= took_effect
        if conflict := find_zone_conflict(first_ends[selected], last_starts[selected]):
            older, newer = zones[selected][list(conflict)]
            time = last_starts[selected][conflict[0]]
            is_lost = older["outcome"] == newer["outcome"] == Outcome.OK and (
                older["end"] < newer["start"] <= newer["end"] < time
            )
            message = f"the value of request {older['id']} was present after that of {newer['id']}"
            return "P1" if is_lost else "P2", time, message
    return None


def check_single_writer(history: History, ranks: Table) -> Iterator[Violation]:
    """No write succeeds that starts after a later connection has completed one, on any sector."""
    requests = history.requests
    selected = (requests["operation"] != Operation.READ) & (requests["outcome"] == Outcome.OK)
    writes = requests[selected]
    fence_times = find_minimum_after(ranks[selected], writes["end"], ranks[selected])
    for write in writes[writes["start"] > fence_times + 2 * history.uncertainty]:
        message = f"{history.hosts[write['host']]} acknowledged write {write['id']} as a 2nd writer"
        yield Violation("P2", history.disk.name, write["start"], message)


def check_data(history: History, read_back_time: float) -> Iterator[Violation]:
    """Also requires that every sector was read after `read_back_time`."""
    name = history.disk.name
    ranks = rank_connections(history.requests)
    yield from check_single_writer(history, ranks)
    unread_sectors = []
    for sector, accesses in split_by_sector(build_accesses(history, ranks)):
        if violation := check_register(accesses):
            promise, time, message = violation
            yield Violation(promise, name, time, f"sector {sector}: {message}")
        if not (accesses["is_read"] & (accesses["end"] >= read_back_time)).any():
            unread_sectors.append(sector)
    if unread_sectors:
        message = f"{len(unread_sectors)} ranges from sector {unread_sectors[0]} were not read back"
        yield Violation("P1", name, read_back_time, message)
