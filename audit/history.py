"""Loads the clients' logs of one disk into arrays, in reference time."""

from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from audit.clock import load_clock_mapping
from audit.disks import SECTORS_PER_UNIT, Disk

CONNECTION_SHIFT = 26
TIME_FIELDS = ("arrival", "start", "earliest_end", "end")
INTEGER_FIELDS = ("id", "host", "operation", "offset", "length", "outcome")
REQUEST_TYPE = np.dtype(
    [(name, "i8") for name in INTEGER_FIELDS] + [(name, "f8") for name in TIME_FIELDS]
)

Table = NDArray[Any]
Interval = tuple[float, float]


class Operation(IntEnum):
    READ = 0
    WRITE = 1
    ZERO = 2
    TRIM = 3


class Outcome(IntEnum):
    OK = 0
    ERROR = 1
    # The agent closed the connection, or the client was killed.
    LOST = 2
    # The client closed the connection.
    ABANDONED = 3


@dataclass(frozen=True)
class Violation:
    promise: str
    disk: str
    time: float
    message: str


@dataclass(frozen=True)
class History:
    disk: Disk
    # The `host` field of a request is an index into this list.
    hosts: list[str]
    requests: Table
    # Rows of request index, first sector and value, in sector order for each read.
    read_runs: Table
    client_lags: list[Interval]
    # The largest error of a time, where requests come from more than one clock.
    uncertainty: float
    # Of the virtio specification, which the client finds itself.
    protocol_violations: list[Violation] = field(default_factory=list)
    # The ID of each resent request's next attempt.
    resends: dict[int, int] = field(default_factory=dict)


def compute_transfer_sectors(requests: Table) -> Table:
    """Returns the sectors of data that each request carries."""
    sectors: Table = np.where(requests["operation"] <= Operation.WRITE, requests["length"], 0)
    return sectors


def compute_units(requests: Table) -> Table:
    """Returns the cost at each reply. That of a trim or write-zeroes is 1."""
    units: Table = np.maximum(1, -(-compute_transfer_sectors(requests) // SECTORS_PER_UNIT))
    return units


def parse_log(
    path: Path, host_index: int, resends: dict[int, int]
) -> tuple[Table, Table, Table, list[tuple[float, str]]]:
    """Returns the requests, read runs, lags and violations of a log, and extends `resends`."""
    rows: list[tuple[float, ...]] = []
    runs: list[tuple[int, int, int]] = []
    lags = []
    violations = []
    pending: dict[str, int] = {}
    last_times: dict[int, float] = {}
    with path.open() as log:
        for line in log:
            tag, *fields = line.split()
            if tag == "S":
                pending[fields[0]] = len(rows)
                request_id, operation, offset, length = map(int, fields[:4])
                arrival, start = float(fields[4]), float(fields[5])
                rows.append((request_id, host_index, operation, offset, length, arrival, start))
                last_times[request_id >> CONNECTION_SHIFT] = start
            elif tag == "C":
                index = pending.pop(fields[0])
                row = rows[index]
                earliest_end = max(row[6], float(fields[2]))
                rows[index] = (*row[:5], int(fields[1]), *row[5:], earliest_end, float(fields[3]))
                for sector, value in zip(fields[4::2], fields[5::2]):
                    runs.append((index, int(sector), int(value)))
            elif tag == "R":
                resends[int(fields[1])] = int(fields[0])
            elif tag == "V":
                violations.append((float(fields[0]), " ".join(fields[1:])))
            else:
                lags.append((float(fields[0]), float(fields[1])))
    for index in pending.values():
        row = rows[index]
        end = last_times[int(row[0]) >> CONNECTION_SHIFT]
        rows[index] = (*row[:5], Outcome.LOST, *row[5:], end, end)
    return (
        np.array(rows, dtype=REQUEST_TYPE),
        np.array(runs, dtype=np.int64).reshape(-1, 3),
        np.array(lags).reshape(-1, 2),
        violations,
    )


def load_history(record_directory: Path, disk: Disk) -> History:
    hosts: list[str] = []
    request_tables = [np.empty(0, dtype=REQUEST_TYPE)]
    run_tables = [np.empty((0, 3), dtype=np.int64)]
    client_lags: list[Interval] = []
    uncertainties = []
    protocol_violations = []
    resends: dict[int, int] = {}
    for path in sorted(record_directory.glob(f"*/{disk.name}.log")):
        requests, runs, lags, violations = parse_log(path, len(hosts), resends)
        if len(requests) == 0:
            continue
        clock = load_clock_mapping(path.parent)
        for name in TIME_FIELDS:
            requests[name] = clock.convert_times(requests[name])
        runs[:, 0] += sum(map(len, request_tables))
        hosts.append(path.parent.name)
        request_tables.append(requests)
        run_tables.append(runs)
        client_lags += [(start, end) for start, end in clock.convert_times(lags)]
        for time, message in violations:
            reference_time = float(clock.convert_times(np.array(time)))
            protocol_violations.append(Violation("P3", disk.name, reference_time, message))
        uncertainties.append(clock.uncertainty)
    return History(
        disk,
        hosts,
        np.concatenate(request_tables),
        np.concatenate(run_tables),
        client_lags,
        max(uncertainties) if len(hosts) > 1 else 0.0,
        protocol_violations,
        resends,
    )
