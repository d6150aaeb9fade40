#!/usr/bin/python3
"""Plants violations in copies of a clean record: verify_family_checker.py DIRECTORY [COUNT].

Each kind is planted COUNT times, at random requests. Exits with 1 if the checker misses one.
"""
import collections
import errno
import glob
import pickle
import random
import sys

from check_families import Checker, Family, load_pickle
from family_recorder import CHANGE_KINDS, NO_REPLY


def list_covering_changes(family, volume, sector):
    return sorted(
        (
            item
            for item in family.by_volume[volume]
            if item["kind"] in CHANGE_KINDS
            and item["sector"] <= sector < item["sector"] + item["count"]
        ),
        key=lambda item: item["start"],
    )


def replace_first_sector(read, value):
    first, end, previous = read["runs"][0]
    read["runs"][:1] = [(first, first + 1, value)] + [(first + 1, end, previous)] * (
        first + 1 < end
    )


def choose_settled_read(family, rng, role):
    """Returns a read, the write that it returned, and that sector's other changes. No other change
    is near the two, so exactly one answer is valid."""
    read = rng.choice(family.requests)
    if read["kind"] != "read" or read["error"] or read["runs"][0][2] <= 0:
        return None
    sector, _, value = read["runs"][0]
    write = family.by_id[value]
    if (family.volumes[read["volume"]]["role"] == "snapshot") != (role == "snapshot"):
        return None
    changes = list_covering_changes(family, read["volume"], sector)
    if (
        write["error"]
        or write["end"] > read["start"] - 0.5
        or any(
            item is not write
            and (item["error"] or item["end"] > write["start"] and item["start"] < read["end"])
            for item in changes
        )
    ):
        return None
    return read, write, changes


def plant_stale_read(family, rng):
    if choice := choose_settled_read(family, rng, "disk"):
        read, write, changes = choice
        if older := [
            item for item in changes if item["kind"] == "write" and item["end"] < write["start"]
        ]:
            replace_first_sector(read, older[-1]["id"])
            return True


def plant_lost_write(family, rng):
    if (choice := choose_settled_read(family, rng, "disk")) and choice[1] in choice[2]:
        replace_first_sector(choice[0], 0)
        return True


def plant_lost_inherited_data(family, rng):
    """A clone or a rolled-back disk reads zeros where another reader of its base has data."""
    if (choice := choose_settled_read(family, rng, "disk")) and choice[1] not in choice[2]:
        read, write, changes = choice
        if not any(item["start"] < read["end"] for item in changes) and any(
            other is not read
            and other["volume"] == read["volume"]
            and any(first <= read["sector"] < end for first, end, _ in other["runs"])
            and not any(item["start"] < other["end"] for item in changes)
            for other in family.requests
        ):
            replace_first_sector(read, 0)
            return True


def plant_undone_trim(family, rng):
    read = rng.choice(family.requests)
    if read["kind"] == "read" and not read["error"] and read["runs"][0][2] == 0:
        changes = [
            item
            for item in list_covering_changes(family, read["volume"], read["sector"])
            if item["start"] < read["end"]
        ]
        writes = [item for item in changes if item["kind"] == "write"]
        if (
            writes
            and not changes[-1]["error"]
            and writes[-1]["end"] < changes[-1]["start"]
            and (changes[-1]["end"] < read["start"])
        ):
            replace_first_sector(read, writes[-1]["id"])
            return True


def plant_future_read(family, rng):
    if choice := choose_settled_read(family, rng, "disk"):
        read, _, changes = choice
        if later := [
            item for item in changes if item["kind"] == "write" and item["start"] > read["end"]
        ]:
            replace_first_sector(read, later[0]["id"])
            return True


def plant_foreign_data(family, rng):
    if choice := choose_settled_read(family, rng, "disk"):
        replace_first_sector(choice[0], -1)
        return True


def plant_wrong_snapshot(family, rng, is_later):
    """Every reader of one snapshot agrees on a write from before or after its instant."""
    if not (choice := choose_settled_read(family, rng, "snapshot")):
        return False
    read, write, _ = choice
    sector, snapshot = read["sector"], family.snapshots[family.volumes[read["volume"]]["base"]]
    if write["volume"] != snapshot["volume"] or write["end"] > snapshot["start"]:
        return False
    others = [
        item
        for item in list_covering_changes(family, write["volume"], sector)
        if item["kind"] == "write"
        and (item["start"] > snapshot["end"] if is_later else item["end"] < write["start"])
    ]
    if not others:
        return False
    readers = {key for key, volume in family.volumes.items() if volume["base"] == snapshot["key"]}
    for item in [item for item in family.requests if item["volume"] in readers] + [
        event for event in family.events["image"] if event["snapshot"] == snapshot["key"]
    ]:
        item["runs"][:] = [
            run
            for first, end, value in item["runs"]
            for run in (
                [
                    (first, sector, value),
                    (sector, sector + 1, others[0]["id"]),
                    (sector + 1, end, value),
                ]
                if first <= sector < end and value == write["id"]
                else [(first, end, value)]
            )
            if run[0] < run[1]
        ]
    return True


def plant_late_write(family, rng):
    """A write of an earlier attachment appears after the next owner has read older data."""
    if not (choice := choose_settled_read(family, rng, "disk")):
        return False
    read, write, changes = choice
    if write not in changes or write["attachment"] == read["attachment"]:
        return False
    identifier = max(family.by_id) + 1000
    last_client = max(
        number
        for number, client in family.clients.items()
        if (client["volume"], client["attachment"]) == (write["volume"], write["attachment"])
    )
    family.requests.append(
        write
        | dict(
            id=identifier,
            client=last_client,
            error=NO_REPLY,
            is_settled=False,
            start=write["end"] + 1e-6,
            end=write["end"] + 2e-6,
        )
    )
    family.requests.append(
        read
        | dict(
            id=identifier + 1,
            start=read["end"] + 1e-7,
            end=read["end"] + 2e-7,
            count=1,
            runs=[(read["sector"], read["sector"] + 1, identifier)],
        )
    )
    return True


def plant_missing_bitmap(family, rng):
    if family.events["bitmap"]:
        for event in family.events["bitmap"]:
            event["dirty"] = event["dirty"][len(event["dirty"]) // 2 + 1 :]
        return True


def plant_fenced_success(family, rng):
    fenced = {event["client"] for event in family.events["fenced"]}
    request = rng.choice(family.requests)
    if (
        request["client"] in fenced
        and request["error"]
        and any(
            other["volume"] == request["volume"]
            and other["attachment"] > request["attachment"]
            and not other["error"]
            for other in family.requests
        )
    ):
        request.update(
            error=0, kind="write", start=request["end"] + 500, end=request["end"] + 500.1
        )
        return True


def plant_error(family, rng):
    request = rng.choice(family.requests)
    if family.volumes[request["volume"]]["role"] == "snapshot":
        request.update(error=errno.EIO, runs=[])
        return True


def plant_hanging_request(family, rng):
    """Only one request waits; the client's others complete."""
    request = rng.choice(family.requests)
    if (
        request["kind"] == "read"
        and family.volumes[request["volume"]]["role"] == "snapshot"
        and (family.style["limits"] == [0])
    ):
        request.update(end=request["end"] + 900, error=NO_REPLY, runs=[])
        return True


def plant_burst(family, rng):
    request = rng.choice(family.requests)
    name = family.volumes[request["volume"]]["name"]
    policies = [event for event in family.events["policy"] if event["name"] == name]
    if (
        not request["error"]
        and request["end"] - request["earliest_end"] < 1
        and len(policies) == 1
        and (policies[0]["limit"] or policies[0]["policy"])
    ):
        for index in range(4000):
            family.requests.append(request | dict(id=10**8 + index, kind="status", runs=[]))
        return True


def plant_early_reply(family, rng):
    """A write is answered before an earlier, overlapping read of its connection."""
    write = rng.choice(family.requests)
    if write["kind"] != "write" or write["error"] or write["is_resent"]:
        return False
    moves = [
        event["time"] for event in family.events["ring_stop"] if event["client"] == write["client"]
    ]
    start = max([time for time in moves if time < write["end"]], default=0)
    if (
        family.clients[write["client"]]["queue_count"] == 1
        and write["end"] - write["start"] < 0.1
        and any(
            other["connection"] == write["connection"]
            and not other["error"]
            and not other["is_resent"]
            and start < other["start"]
            and other["end"] < write["start"]
            for other in family.requests
        )
    ):
        family.requests.append(write | dict(id=0, kind="read", end=write["end"] + 0.01))
        return True


def plant_detached_write(family, rng):
    request = rng.choice(family.requests)
    for event in family.events["forced_detachment"]:
        if event["client"] == request["client"] and request["kind"] == "write":
            request.update(error=0, start=event["time"] + 0.001, end=event["time"] + 0.002)
            return True


def plant_slow_ring_stop(family, rng):
    if family.events["ring_stop"]:
        event = rng.choice(family.events["ring_stop"])
        # The interval follows the record, so that no outage of the agent overlaps it.
        event.update(start=event["start"] + 10**5, stop_time=event["start"] + 10**5 + 4)
        return True


PLANTERS = {
    "stale read": (plant_stale_read, {"stale_data"}),
    "lost write": (plant_lost_write, {"unexpected_zeros"}),
    "lost inherited data": (plant_lost_inherited_data, {"snapshot_changed"}),
    "undone trim": (plant_undone_trim, {"stale_data"}),
    "read of a later write": (plant_future_read, {"future_data"}),
    "foreign data": (plant_foreign_data, {"foreign_data"}),
    "snapshot lacks a write": (lambda *items: plant_wrong_snapshot(*items, False), {"stale_data"}),
    "snapshot has a later write": (
        lambda *items: plant_wrong_snapshot(*items, True),
        {"future_data"},
    ),
    "late write in doubt": (plant_late_write, {"late_write"}),
    "incomplete bitmap": (plant_missing_bitmap, {"bitmap_incomplete"}),
    "fenced success": (plant_fenced_success, {"fenced_success"}),
    "I/O error": (plant_error, {"error_EIO"}),
    "one hanging request": (plant_hanging_request, {"latency"}),
    "exceeded limit": (plant_burst, {"limit_exceeded"}),
    "early reply": (plant_early_reply, {"reply_order"}),
    "write after a forced detachment": (plant_detached_write, {"detached_write"}),
    "slow stop of a ring": (plant_slow_ring_stop, {"slow_ring_stop"}),
}


def main():
    run, rng = load_pickle(sys.argv[1] + "/run.pickle"), random.Random(1)
    records = [pickle.dumps(load_pickle(path)) for path in glob.glob(sys.argv[1] + "/*.record")]
    planted, detected = collections.Counter(), collections.Counter()
    for name, (plant_violation, kinds) in PLANTERS.items():
        for _ in range(int((sys.argv[2:] or [3])[0])):
            for data in rng.sample(records, len(records)):
                record = pickle.loads(data)
                family = Family(record)
                if any(plant_violation(family, rng) for _ in range(3000)):
                    checker = Checker(run)
                    checker.check_family(record)
                    checker.check_pool()
                    planted[name] += 1
                    detected[name] += any(kind in kinds for kind, _, _ in checker.violations)
                    break
        print(f"{name}: detected {detected[name]} of {planted[name]}", flush=True)
    print(f"expected {planted.total()} detections, got {detected.total()}")
    return int(planted != detected)


if __name__ == "__main__":
    sys.exit(main())
