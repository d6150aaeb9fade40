#!/usr/bin/python3
"""Proves the checker with planted violations, and against an exhaustive search on small random
histories.

With a record's directory as its argument, it also plants stale reads in that record. Exits with 1
on a failure.
"""
import errno
import functools
import glob
import random
import sys

from check_history import WRITE_KINDS, Checker, load_pickle
from disk_recorder import NO_REPLY, Request


def make_request(
    identifier,
    kind,
    start,
    end,
    value=None,
    error=0,
    sector=0,
    count=1,
    client=1,
    attachment=1,
    generation=0,
):
    runs = [] if value is None else [(sector, sector + count, value)]
    return Request(
        identifier,
        kind,
        sector,
        count,
        start,
        end,
        end,
        error,
        runs,
        client,
        client,
        attachment,
        generation,
    )


def find_violations(
    requests, events=(), intervals=(), style=None, limit=0, bandwidth=0, disks="", **run
):
    checker = Checker(
        {
            **dict(
                start=0,
                intervals=list(intervals),
                options=dict(disks=disks),
                events=dict(disk=[]),
                load_end=20,
                exits=[],
                recoveries=[],
                statuses=[],
            ),
            **run,
        }
    )
    clients = [
        dict(kind="client", client=client, host="host-0", protocol="nbd", path=1, attachment=1)
        for client in (1, 2)
    ]
    checker.check_pool()
    checker.check_disk(
        dict(
            name="disk",
            style=style or {},
            requests=requests,
            events=[
                dict(kind="policy", start=0, time=0, limit=limit, bandwidth=bandwidth),
                *clients,
                *events,
            ],
        )
    )
    return checker.violations


def list_cases():
    """Yields (name, expected violation or None, requests, further arguments of find_violations)."""
    request = make_request
    first, second = request(1, "write", 1, 2), request(2, "write", 3, 4)
    in_doubt, slow = second._replace(error=NO_REPLY), second._replace(end=9)
    yield "current read", None, [first, second, request(3, "read", 5, 6, 2)], {}
    yield "stale read", "stale_data", [first, second, request(3, "read", 5, 6, 1)], {}
    yield "lost write", "unexpected_zeros", [first, request(3, "read", 5, 6, 0)], {}
    yield "data reported as a hole", "unexpected_zeros", [first, request(3, "status", 5, 6, 0)], {}
    yield "corrupt data", "unwritten_data", [first, request(3, "read", 5, 6, -1)], {}
    yield "read before its write", "future_read", [second, request(3, "read", 1, 2, 2)], {}
    yield "lost trim", "trim_order", [
        first,
        request(2, "trim", 3, 4),
        request(3, "read", 5, 6, 1),
    ], {}
    yield "old, then new", None, [
        first,
        slow,
        request(3, "read", 4, 5, 1)._replace(connection=2),
        request(4, "read", 6, 7, 2),
    ], {}
    yield "new, then old", "stale_data", [
        first,
        slow,
        request(3, "read", 4, 5, 2),
        request(4, "read", 6, 7, 1),
    ], {}
    for kind, value, expected in ("write", 2, "stale_data"), ("trim", 0, "trim_order"):
        yield f"{kind} applied twice", expected, [
            first,
            slow._replace(kind=kind),
            request(3, "read", 4, 5, value),
            request(4, "write", 6, 7),
            request(5, "read", 10, 11, value),
        ], {}
    for name, expected, owner in (
        ("same", None, {}),
        ("restarted", "stale_data", dict(generation=1)),
        ("other", "stale_data", dict(attachment=2)),
    ):
        yield f"late write in doubt, {name} owner", expected, [
            first,
            in_doubt,
            request(3, "read", 5, 6, 1, **owner),
            request(4, "read", 7, 8, 2, **owner),
        ], {}
    yield "closed connection overwrites", "late_write", [
        in_doubt,
        request(3, "write", 5, 6, client=2),
        request(4, "read", 7, 8, 2, client=2),
    ], {}
    yield "fenced client reads", "fenced_success", [
        request(1, "read", 1, 2, 0, attachment=2),
        request(2, "read", 3, 4, 0),
    ], {}
    yield "older connection writes", "superseded_write", [
        request(1, "write", 1, 2, client=2),
        second,
    ], dict(events=[dict(kind="superseded", client=1, time=0)])
    yield "path reused", "reused_path", [first], dict(
        events=[dict(kind="client", client=3, host="host-0", protocol="nbd", path=1, attachment=2)]
    )
    yield "I/O error", "error_5", [first._replace(error=errno.EIO)], {}
    refused = request(3, "write", 6, 7, error=errno.EPERM, client=2)
    for protocol, is_connected, expected in (
        ("vhost", False, None),
        ("vhost", True, "error_1"),
        ("nbd", False, "error_1"),  # That connection was the one that counted as the closed one.
        (None, False, "error_1"),  # The closed connection still had the access.
    ):
        yield f"EPERM after a close with {is_connected=} and a writer with {protocol=}", expected, [
            first,
            *[request(2, "write", 4, 5, client=3)] * bool(protocol),
            refused,
        ], dict(
            events=[
                dict(kind="removed", client=1, time=3, is_connected=is_connected),
                dict(
                    kind="client",
                    client=3,
                    host="host-0",
                    protocol=protocol or "nbd",
                    path=1,
                    attachment=1,
                ),
            ]
        )
    yield "ENOSPC for an overwrite", "overwrite_refused", [
        first,
        second._replace(error=errno.ENOSPC),
    ], dict(disks="filler")
    yield "ENOSPC for new data", None, [second._replace(error=errno.ENOSPC)], dict(disks="filler")
    for nodes, expected in (
        (["server-0"], "stall"),
        (["server-0", "server-1"], None),
        (["host-0"], None),
        (["manager-0"], "stall"),
    ):
        yield f"11 s stall without {nodes}", expected, [first._replace(end=12)], dict(
            intervals=[dict(kind="kill", nodes=nodes, start=1, end=11)]
        )
    reads = [
        request(index, "read", index / 100.1, index / 100.1 + 0.001, 0) for index in range(1, 2100)
    ]
    yield "within the limit", None, reads, dict(limit=101, style=dict(reservation=100))
    yield "one unit over the limit", "limit_exceeded", reads, dict(limit=100)
    yield "over the bandwidth cap", "bandwidth_exceeded", reads, dict(bandwidth=51200)
    yield "reservation missed", "reservation_missed", reads, dict(style=dict(reservation=101))
    yield "miss without an event", "miss_unreported", reads, dict(style=dict(reservation=101))
    yield "health ok without a server", "health_ok", [first], dict(
        intervals=[dict(kind="kill", nodes=["server-0"], start=1, end=15)],
        statuses=[dict(start=10, end=11, status=dict(health="ok"))],
    )
    yield "read passes a write of its connection", "arrival_order", [
        first,
        slow,
        request(3, "read", 4, 5, 1),
    ], {}
    for seconds, expected in (0.1, "arrival_order"), (1, None):
        yield f"write overtakes a read of {seconds} s", expected, [
            first,
            request(2, "read", 3, 3 + seconds, 3),
            request(3, "write", 3.01, 3.05),
        ], {}
    # The snapshot is created from 2.5 to 8 s. Sector 0 is written twice before sector 1.
    for values, expected in (
        ((1, 0), None),
        ((2, 3), None),
        ((0, 0), "unexpected_zeros"),
        ((1, 3), "stale_data"),
        ((4, 3), "future_read"),
    ):
        snapshot = dict(
            kind="snapshot",
            id=5,
            start=2.5,
            end=8,
            first_attachment=1,
            last_attachment=1,
            generation=0,
            runs=[(sector, sector + 1, value) for sector, value in enumerate(values)],
        )
        yield f"snapshot with the writes {values}", expected, [
            first,
            second,
            request(3, "write", 5, 6, sector=1),
            request(4, "write", 9, 10),
        ], dict(events=[snapshot])
    yield "changed snapshot", "snapshot_differs", [first], dict(
        events=[dict(kind="comparison", source="snapshot", difference_count=1)]
    )
    for error, expected in (errno.EINVAL, None), (0, "wrong_error"):
        yield f"invalid request with error {error}", expected, [first], dict(
            events=[dict(kind="invalid_request", expected=errno.EINVAL, error=error)]
        )
    refusal = dict(kind="refusal", is_accepted=False, state=dict(host="a"), expected=dict(host="a"))
    failure = dict(kind="command", arguments=["resize"], status=1, error="cause\n", start=1, time=2)
    success = dict(failure, status=0, error="")
    for name, expected, event in (
        ("refused command", None, refusal),
        ("invalid command accepted", "invalid_command_applied", dict(refusal, is_accepted=True)),
        ("refused command applied", "invalid_command_applied", dict(refusal, state=dict(host="b"))),
        ("failed command", None, failure),
        ("command ends by a signal", "error_format", dict(failure, status=-6)),
        ("error of two lines", "error_format", dict(failure, error="first\nsecond\n")),
        ("change without an event", "event_missing", success),
    ):
        yield name, expected, [first], dict(events=[event])
    status = dict(health="degraded", server_count=3, servers_up=3, degraded_groups=1)
    for expected, fields in (
        (None, {}),
        ("contradictory_status", dict(health="ok")),
        ("contradictory_status", dict(unavailable_groups=1)),
        ("contradictory_status", dict(survives_server_loss=True)),
        ("contradictory_status", dict(ready=True)),
    ):
        yield f"degraded status with {fields}", expected, [first], dict(
            statuses=[dict(start=10, end=11, status={**status, **fields})]
        )
    status = dict(health="ok", server_count=4, servers_up=3)
    for expected, servers in (
        (None, [("down", "drained")]),
        ("contradictory_status", [("down", "draining")]),
        ("contradictory_status", [("down", "active"), ("up", "drained")]),
    ):
        entries = [dict(state=state, mode=mode) for state, mode in servers]
        yield f"health ok with the servers {servers}", expected, [first], dict(
            statuses=[dict(start=10, end=11, status=status, servers=entries)]
        )
    for mode, expected in (0o600, None), (0o640, "file_mode"):
        yield f"file mode {mode:o}", expected, [first], dict(modes=dict(key=mode))
    # The map and two revocations take 594 bytes, and a migration in format 1 another 132.
    for used_bytes, min_count, max_count, orphan_count, store, expected in (
        (594, 0, 0, 0, "new", None),
        (595, 0, 0, 0, "new", "space_not_freed"),
        (462, 0, 0, 0, "new", "space_not_freed"),
        (594, 1, 1, 1, "new", None),
        (726, 1, 1, 1, "new", "space_not_freed"),
        (726, 0, 0, 0, "upgraded", "space_not_freed"),
        (594, 1, 1, 0, "upgraded", "space_not_freed"),
        (726, 1, 1, 0, "upgraded", None),
        (858, 1, 1, 0, "upgraded", "space_not_freed"),
        (858, 1, 2, 0, "upgraded", None),
        (858, 1, 1, 1, "upgraded", None),
        (859, 1, 1, 1, "upgraded", "space_not_freed"),
        (990, 1, 1, 1, "upgraded", "space_not_freed"),
        (594, 1, 1, 0, "wiped", None),
        (726, 1, 1, 0, "wiped", "space_not_freed"),
    ):
        space = dict(
            map_bytes=100,
            revoked_disk_count=2,
            is_upgraded=store != "new",
            min_migration_entry_count=min_count,
            max_migration_entry_count=max_count,
            orphan_count=orphan_count,
            servers_wiped_after_finalization=["server-0"] * (store == "wiped"),
            used_bytes={"server-0": used_bytes},
        )
        yield f"a purge that leaves {space}", expected, [first], dict(space_after_purge=space)


def is_linearizable(requests):
    @functools.cache
    def search_orders(remaining, value):
        deadline = min(
            (requests[index].end for index in remaining if not requests[index].error), default=None
        )
        return deadline is None or any(
            search_orders(
                remaining - {index},
                {"read": value, "trim": 0, "write": requests[index].id}[requests[index].kind],
            )
            for index in remaining
            if requests[index].start <= deadline
            and (requests[index].kind != "read" or requests[index].runs[0][2] == value)
        )

    return search_orders(frozenset(range(len(requests))), 0)


def compare_with_search():
    rng, illegal_count, missed_count, false_count = random.Random(1), 0, 0, 0
    for _ in range(200):
        histories = []
        for sector in range(50):
            starts, history = sorted(rng.uniform(1, 4) for _ in range(8)), []
            for index, start in enumerate(starts, sector * 8 + 1):
                kind = rng.choice(["read", "read", "write", "write", "trim"])
                values = [0] + [
                    request.id * (request.kind == "write")
                    for request in history
                    if request.kind != "read"
                ]
                history.append(
                    make_request(
                        index,
                        kind,
                        start,
                        start + rng.expovariate(2),
                        sector=sector,
                        value=rng.choice(values[-2:]) if kind == "read" else None,
                        error=NO_REPLY if kind != "read" and rng.random() < 0.1 else 0,
                    )
                )
            histories.append(history)
        flagged = {
            int(message.split()[2])
            for _, promise, message in find_violations(sum(histories, []))
            if promise == "B1/B2"
        }
        illegal = {
            sector for sector, history in enumerate(histories) if not is_linearizable(history)
        }
        illegal_count, missed_count = illegal_count + len(illegal), missed_count + len(
            illegal - flagged
        )
        false_count += len(flagged - illegal)
    print(
        f"10000 random histories: {illegal_count} illegal, {missed_count} of them missed,"
        f" {false_count} false reports"
    )
    return false_count == 0 and missed_count <= illegal_count / 500


def plant_stale_reads(directory):
    rng, planted_count, found_count = random.Random(1), 0, 0
    for path in glob.glob(directory + "/*.record"):
        disk, checker, planted = (
            load_pickle(path),
            Checker(load_pickle(directory + "/run.pickle")),
            set(),
        )
        requests = disk["requests"]
        for index in rng.choices(
            [
                index
                for index, request in enumerate(requests)
                if request.kind == "read" and request.runs
            ],
            k=40,
        ):
            read = requests[index]
            writes = [
                request
                for request in requests
                if request.kind in WRITE_KINDS
                and not request.error
                and request.sector <= read.sector < request.sector + request.count
                and request.end < read.start
            ]
            older = [
                write for write in writes if write.kind == "write" and write.end < writes[-1].start
            ]
            if older:
                requests[index] = read._replace(runs=[(read.sector, read.sector + 1, older[-1].id)])
                checker.violations.clear()
                checker.check_sectors(disk)
                requests[index] = read
                planted.add(index)
                planted_count, found_count = planted_count + 1, found_count + bool(
                    checker.violations
                )
            if len(planted) == 8:
                break
    print(f"{found_count} of {planted_count} stale reads planted in the record were found")
    return found_count == planted_count


def main():
    results = []
    for name, expected, requests, arguments in list_cases():
        kinds = {violation[0] for violation in find_violations(requests, **arguments)}
        results.append(expected in kinds if expected else not kinds)
        print("ok  " if results[-1] else "FAIL", name, sorted(kinds))
    results += [compare_with_search(), *map(plant_stale_reads, sys.argv[1:])]
    print(f"expected {len(results)} passes, got {sum(results)}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
