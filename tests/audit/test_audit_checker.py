"""The audit's checker accepts legal records and finds a planted violation of each promise."""

import itertools
import json
import random
from dataclasses import asdict, replace
from datetime import datetime, timezone

import numpy as np
import pytest

from audit.check_data import ACCESS_TYPE, check_register
from audit.disks import Disk
from audit.history import CONNECTION_SHIFT, Operation, Outcome
from audit.payload import CORRUPT_VALUE, decode_sectors, encode_sectors
from audit.report import check_record
from audit.timeline import Fault, append_json_line

DURATION = 60
SECTOR_COUNT = 16


class Record:
    """Writes the files of a 60-second record of one disk. Connection N runs on host-N."""

    def __init__(self, directory):
        self.directory = directory
        self.disk = Disk("disk", SECTOR_COUNT, SECTOR_COUNT)
        self.sequence = itertools.count(1)
        run = dict(server_count=5, coordinator_count=2, etcd_count=3, server_iops=100)
        (directory / "run.json").write_text(json.dumps(run | dict(start=0, end=DURATION)))

    def add_request(self, operation, start, end, connection=0, outcome=Outcome.OK, **options):
        request_id = (connection << CONNECTION_SHIFT) + next(self.sequence)
        # Each host's clock has a different origin.
        origin = 1000 - 700 * connection
        host_directory = self.directory / f"host-{connection}"
        host_directory.mkdir(exist_ok=True)
        if not (host_directory / "clock").exists():
            (host_directory / "clock").write_text(f"{origin} 0 {origin}\n")
        offset, length = options.get("sectors", (0, SECTOR_COUNT))
        earliest_end = options.get("earliest_end", end) + origin
        start, end = start + origin, end + origin
        with (host_directory / f"{options.get('disk', 'disk')}.log").open("a") as log:
            log.write(f"S {request_id} {operation:d} {offset} {length} {start} {start}\n")
            log.write(
                f"C {request_id} {outcome:d} {earliest_end} {end} {options.get('runs', '')}\n"
            )
        return request_id

    def add_write(self, start, end, **options):
        return self.add_request(Operation.WRITE, start, end, **options)

    def add_read(self, start, end, value=0, **options):
        self.add_request(Operation.READ, start, end, runs=f"0 {value}", **options)

    def add_steady_reads(self, start, end, rate, **options):
        for time in np.arange(start, end, 1 / rate):
            self.add_read(time, time + 0.001, **options)

    def add_fault(self, *arguments, **options):
        append_json_line(self.directory / "faults.jsonl", asdict(Fault(*arguments, **options)))

    def add_sample(self, time, flows=()):
        status = dict(degraded_groups=0, unavailable_groups=0)
        sample = dict(time=time, status=status, flows=flows)
        append_json_line(self.directory / "samples.jsonl", sample)

    def add_unmet_event(self, start, duration, disk="disk"):
        time = datetime.fromtimestamp(start, timezone.utc).isoformat()
        event = dict(
            type="reservation_unmet", disk=disk, cause="failover", time=time, node="host-0"
        )
        append_json_line(self.directory / "events.jsonl", event | dict(duration_seconds=duration))

    def find_broken_promises(self, final_value=0, connection=0, **policy):
        if final_value is not None:
            self.add_read(DURATION, DURATION + 1, final_value, connection=connection)
        report = check_record(self.directory, (replace(self.disk, **policy),))
        return {violation.promise for violation in report.violations}


@pytest.fixture
def record(tmp_path):
    return Record(tmp_path)


def test_payload_identifies_corrupt_and_misdirected_sectors():
    data = bytearray(encode_sectors("disk", 8, 3, 77) + bytes(1024))
    assert decode_sectors("disk", 8, data) == [(8, 77), (11, 0)]
    assert decode_sectors("disk", 9, data)[0] == (9, CORRUPT_VALUE)
    assert decode_sectors("other", 8, data)[0] == (8, CORRUPT_VALUE)
    data[1000] ^= 1
    data[-1] ^= 1
    values = [value for _, value in decode_sectors("disk", 8, data)]
    assert values == [77, CORRUPT_VALUE, 77, 0, CORRUPT_VALUE]


@pytest.mark.parametrize("content", ["older", "zeros", "corrupt", "unread", "newer"])
def test_only_the_last_acknowledged_write_may_be_read(record, content):
    values = dict(zeros=0, corrupt=CORRUPT_VALUE, unread=None)
    values |= dict(older=record.add_write(1, 2), newer=record.add_write(3, 4))
    expected = set() if content == "newer" else {"P1"}
    assert record.find_broken_promises(values[content]) == expected


def test_one_stale_sector_breaks_p1(record):
    older, newer = record.add_write(1, 2), record.add_write(3, 4)
    record.add_request(Operation.READ, 5, 6, runs=f"0 {newer} 7 {older} 8 {newer}")
    assert record.find_broken_promises(newer) == {"P1"}


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_trimmed_data_may_not_return(record, is_trimmed):
    value = record.add_write(1, 2)
    record.add_request(Operation.TRIM, 3, 4)
    expected = set() if is_trimmed else {"P1"}
    assert record.find_broken_promises(0 if is_trimmed else value) == expected


def test_write_applied_twice_breaks_p2(record):
    retried, other = record.add_write(1, 9), record.add_write(4, 5)
    record.add_read(2, 3, retried)
    record.add_read(6, 7, other)
    assert record.find_broken_promises(retried) == {"P2"}


@pytest.mark.parametrize("is_late", [False, True])
def test_write_in_doubt_takes_effect_before_the_next_owner_reads(record, is_late):
    record.add_fault("kill", ["host-0"], 1.5, 3)
    value = record.add_write(1, 2, outcome=Outcome.LOST)
    record.add_read(4, 5, 0 if is_late else value, connection=1)
    expected = {"P2"} if is_late else set()
    assert record.find_broken_promises(value, connection=1) == expected


def test_second_writer_on_other_sectors_breaks_p2(record):
    record.add_request(Operation.ZERO, 1, 2, connection=1, sectors=(0, 1))
    record.add_request(Operation.ZERO, 3, 4, connection=0, sectors=(1, 1))
    assert record.find_broken_promises(connection=1) == {"P2"}


@pytest.mark.parametrize("outcome", [Outcome.ERROR, Outcome.LOST])
def test_failed_request_breaks_p3(record, outcome):
    record.add_fault("kill", ["server-0"], 0, 5)
    record.add_write(1, 2, outcome=outcome)
    assert record.find_broken_promises() == {"P3"}


@pytest.mark.parametrize("queue_depth", [1, 1000])
@pytest.mark.parametrize(
    "nodes, fault_end, expected",
    [
        (["server-0"], 20, {"P3"}),
        (["server-0", "etcd-0", "host-1", "manager-0", "manager-1", "manager-2"], 20, {"P3"}),
        (["server-0", "etcd-0", "etcd-1"], 20, set()),
        (["server-0", "server-1"], 20, set()),
        (["server-0", "server-1"], 10.9, {"P3"}),
        (["host-0"], 20, set()),
    ],
)
def test_stall_breaks_p3_while_a_replica_survives(record, nodes, fault_end, expected, queue_depth):
    record.add_fault("pause", nodes, 1, fault_end)
    record.add_read(1, 21)
    assert record.find_broken_promises(queue_depth=queue_depth) == expected


@pytest.mark.parametrize("queue_depth, expected", [(8, {"P3"}), (1000, set())])
def test_one_slow_request_breaks_p3_unless_the_queue_is_deep(record, queue_depth, expected):
    record.add_read(1, 12)
    record.add_steady_reads(0, 20, 1)
    assert record.find_broken_promises(queue_depth=queue_depth) == expected


@pytest.mark.parametrize("kind", ["kill", "wipe"])
@pytest.mark.parametrize("is_repaired", [False, True])
def test_second_server_fault_is_exempt_only_before_the_repair_of_a_wipe(record, kind, is_repaired):
    record.add_fault(kind, ["server-0"], 1, 2)
    record.add_fault("kill", ["server-1"], 10, 30)
    record.add_sample(9 if is_repaired else 0)
    record.add_read(10, 21)
    assert record.find_broken_promises() == ({"P3"} if is_repaired or kind != "wipe" else set())


@pytest.mark.parametrize("policy", [dict(limit=10), dict(bandwidth=10 * 8192)])
@pytest.mark.parametrize("extra_count", [0, 1])
def test_one_request_over_the_budget_of_two_owners_breaks_p4(record, policy, extra_count):
    for index in range(50 + extra_count):
        record.add_read(3, 3.03 + index * 0.099, connection=index // 30)
    expected = {"P4"} if extra_count else set()
    assert record.find_broken_promises(connection=1, **policy) == expected


@pytest.mark.parametrize("policy", ["", "tenant"])
@pytest.mark.parametrize("extra_count", [0, 1])
def test_one_request_over_an_aggregated_budget_breaks_p4(record, policy, extra_count):
    disks = [replace(record.disk, name=name, limit=10, aggregated_policy=policy) for name in "ab"]
    for index in range(50 + extra_count):
        record.add_read(3, 3.03 + index * 0.099, connection=index % 2, disk=disks[index % 2].name)
    for index, disk in enumerate(disks):
        record.add_read(DURATION, DURATION + 1, connection=index, disk=disk.name)
    violations = check_record(record.directory, tuple(disks)).violations
    expected = [("P4", policy)] if policy and extra_count else []
    assert [(violation.promise, violation.disk) for violation in violations] == expected


def test_replies_that_a_late_client_sees_at_once_keep_p4(record):
    for _ in range(60):
        record.add_read(1, 8, earliest_end=1)
    assert record.find_broken_promises(limit=10) == set()


def add_shortfall(record, start, end):
    """Delivers 10.5 units/s, but 9 from `start` to `end`."""
    record.add_steady_reads(0, start, 10.5)
    record.add_steady_reads(start, end, 9)
    record.add_steady_reads(end, DURATION, 10.5)


@pytest.mark.parametrize(
    "fault, expected",
    [
        (("kill", ["server-0"], 20, 50), set()),
        (("kill", ["server-0"], 5, 20), {"P5"}),
        (("kill", ["manager-0", "manager-1", "manager-2"], 20, 50), {"P5"}),
        (("cut_all_paths", ["host-0"], 20, 50), set()),
        (("cut_all_paths", ["host-1"], 20, 50), {"P5"}),
        (("slow", [f"server-{index}" for index in range(5)], 1, 50, 0.02), set()),
        (("slow", ["server-0"], 1, 50, 0.02), {"P5"}),
    ],
)
def test_reported_shortfall_breaks_p5_outside_failover_and_overload(record, fault, expected):
    add_shortfall(record, 20, 28)
    record.add_fault(*fault)
    record.add_unmet_event(20, 8)
    assert record.find_broken_promises(reservation=10) == expected


@pytest.mark.parametrize("request_rate, expected", [(9, set()), (10, {"P5", "reporting"})])
def test_paced_flow_must_receive_its_demand(record, request_rate, expected):
    add_shortfall(record, 20, 28)
    assert record.find_broken_promises(reservation=20, request_rate=request_rate) == expected


@pytest.mark.parametrize("has_status", [False, True])
def test_miss_during_failover_must_be_reported(record, has_status):
    add_shortfall(record, 20, 28)
    record.add_fault("kill", ["server-0"], 20, 50)
    record.add_unmet_event(20, 8, disk="other")
    record.add_unmet_event(40, 8)
    for time in range(22, 30) if has_status else ():
        record.add_sample(time, [dict(disk="disk", status="unmet", reason="failover")])
    assert record.find_broken_promises(reservation=10) == (set() if has_status else {"reporting"})


def is_linearizable(accesses, value=0):
    """Tries every order of (is_read, value, start, end) that respects real time."""
    return not accesses or any(
        is_linearizable(accesses - {access}, access[1])
        for access in accesses
        if (not access[0] or access[1] == value)
        and all(access[2] <= other[3] for other in accesses)
    )


@pytest.mark.parametrize("write_values", [(1, 2, 3), (1, 2, 0, 0)])
def test_register_check_agrees_with_exhaustive_search(write_values):
    """The check is exact for unique values. With several trims it may only miss a violation."""
    generator = random.Random(1)
    illegal_count = missed_count = 0
    for _ in range(3000):
        operations = [(False, value) for value in write_values]
        operations += [(True, generator.choice((0, *write_values))) for _ in range(4)]
        starts = [generator.random() for _ in operations]
        accesses = {
            (*operation, start, start + generator.random() * 0.7)
            for operation, start in zip(operations, starts)
        }
        rows = [
            (value, value, 0, 1, 0, Outcome.OK, is_read, start, end)
            for is_read, value, start, end in [(False, 0, -2, -1), *accesses]
        ]
        violation = check_register(np.sort(np.array(rows, dtype=ACCESS_TYPE), order="start"))
        if is_linearizable(accesses):
            assert violation is None, accesses
        else:
            illegal_count += 1
            missed_count += violation is None
    assert 500 < illegal_count < 2500
    assert missed_count <= (0.03 * illegal_count if 0 in write_values else 0)


@pytest.mark.parametrize("is_seen_early", [False, True])
def test_resent_write_takes_effect_once(record, is_seen_early):
    original = record.add_write(1, 6, outcome=Outcome.ABANDONED)
    record.add_read(2, 3, original if is_seen_early else 0)
    record.add_write(4, 5)
    resend = record.add_write(7, 8)
    with (record.directory / "host-0/disk.log").open("a") as log:
        log.write(f"R {resend} {original}\n")
    assert record.find_broken_promises(resend) == ({"P2"} if is_seen_early else set())
