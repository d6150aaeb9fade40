#!/usr/bin/python3
"""Checks a record of record_families.py: check_families.py DIRECTORY [FAMILY [VOLUME [SECTOR]]].

A volume has one writer at a time, whose overlapping changes apply in order, so its changes have a
total order: by attachment, client and submission. The position in it is a change's rank. Each
sector has a floor, which is the highest rank that was acknowledged or read. A read must return at
least the floor of its start. Rank 0 is the base snapshot, whose contents are collected from all its
readers, clones, rollbacks, exports and imports, and then checked as one read of its own volume.

With FAMILY it prints that family's events, and with VOLUME and SECTOR that sector's requests.
"""
import bisect
import collections
import errno
import glob
import json
import pickle
import sys

import numpy

from family_recorder import CHANGE_KINDS, NO_REPLY, SHARED_LIMIT

INFINITY, UNKNOWN, BUCKET_BITS = float("inf"), -2, 9
OVERTAKE_SECONDS, STALL_SECONDS = 0.4, 10
# The promised 2 s, and 1 s for the recorder's loop and one reply per queue.
RING_STOP_SECONDS = 3
OUTAGE_KINDS = (
    "kill",
    "stop",
    "pause",
    "wipe",
    "isolate",
    "crash",
    "partition",
    "lossy",
    "device_hang",
    "device_failure",
    "data_loss",
    "power_loss",
)


def has_overlap(first, second):
    return (
        first["sector"] < second["sector"] + second["count"]
        and second["sector"] < first["sector"] + first["count"]
    )


class Family:
    def __init__(self, record):
        self.name, self.style, self.requests = record["name"], record["style"], record["requests"]
        self.events = collections.defaultdict(list)
        for event in record["events"]:
            self.events[event["kind"]].append(event)
        self.clients = {event["client"]: event for event in self.events["client"]}
        self.volumes = {event["volume"]: dict(event) for event in self.events["volume"]}
        for event in self.events["alias"]:
            self.volumes[event["volume"]]["name"] = event["name"]
        self.origin, self.span = self.style["origin"], self.style["span"]
        self.snapshots = {
            event["key"]: event for event in self.events["snapshot"] if event["exists"]
        }
        # The write id of each sector, and the request that first returned it.
        self.contents = {key: numpy.full(self.span, UNKNOWN, numpy.int32) for key in self.snapshots}
        self.witnesses = {key: numpy.zeros(self.span, numpy.int32) for key in self.snapshots}
        self.by_id = {request["id"]: request for request in self.requests}
        self.by_volume = collections.defaultdict(list)
        for request in self.requests:
            client = self.clients[request["client"]]
            request.update(volume=client["volume"], attachment=client["attachment"])
            self.by_volume[client["volume"]].append(request)

    def clip_range(self, first, end):
        return max(0, first - self.origin), max(0, min(self.span, end - self.origin))


class VolumeChecker:
    def __init__(self, checker, family, key):
        self.checker, self.family, self.key = checker, family, key
        self.base, self.requests = family.volumes[key]["base"], family.by_volume[key]
        self.changes = [None] + sorted(
            (request for request in self.requests if request["kind"] in CHANGE_KINDS),
            key=lambda request: (request["attachment"], request["client"], request["id"]),
        )
        self.ranks = {change["id"]: rank for rank, change in enumerate(self.changes) if rank}
        self.is_trim = numpy.array([False] + [item["kind"] != "write" for item in self.changes[1:]])
        self.floor = numpy.zeros(family.span, numpy.int32)
        self.open_changes = collections.defaultdict(set)  # Pending or in doubt, by bucket.
        self.excluded = {}  # By rank: where a read has shown that a change in doubt did not apply.
        self.pending_reads, self.pending_changes = {}, {}

    def report(self, kind, promise, sector, read, *others):
        format_request = self.checker.format_request
        self.checker.report(
            kind,
            promise,
            (
                f"{self.family.name} volume {self.key} ({self.family.volumes[self.key]['name']})"
                f" sector {sector + self.family.origin}"
                + "".join(
                    "\n      " + format_request(request, sector + self.family.origin)
                    for request in (read, *others)
                    if request
                )
            ),
            read["end"],
        )

    def get_bounds(self, request):
        return self.family.clip_range(request["sector"], request["sector"] + request["count"])

    def list_buckets(self, first, end):
        return range(first >> BUCKET_BITS, ((end - 1) >> BUCKET_BITS) + 1)

    def start_change(self, change):
        rank = self.ranks[change["id"]]
        self.pending_changes[rank] = change
        for bucket in self.list_buckets(*self.get_bounds(change)):
            self.open_changes[bucket].add(rank)
        for state in self.pending_reads.values():
            if has_overlap(state["read"], change):
                state["candidates"].append(rank)

    def finish_change(self, change):
        rank, (first, end) = self.ranks[change["id"]], self.get_bounds(change)
        del self.pending_changes[rank]
        if not change["error"]:
            numpy.maximum(self.floor[first:end], rank, out=self.floor[first:end])
            for bucket in self.list_buckets(first, end):
                self.open_changes[bucket].discard(rank)

    def start_read(self, read):
        first, end = self.get_bounds(read)
        floor, candidates = self.floor[first:end].copy(), set()
        for bucket in self.list_buckets(first, end):
            for rank in list(self.open_changes.get(bucket, ())):
                change_first, change_end = self.get_bounds(self.changes[rank])
                part = self.floor[
                    max(change_first, bucket << BUCKET_BITS) : min(
                        change_end, bucket + 1 << BUCKET_BITS
                    )
                ]
                if not len(part) or part.min() >= rank:
                    self.open_changes[bucket].discard(rank)
                elif change_first < end and first < change_end:
                    candidates.add(rank)
        client = self.family.clients.get(read["client"])
        read["is_ordered"] = (
            read["kind"] == "read" and client["queue_count"] == 1 and not read["is_resent"]
        )
        # A vhost-user read passes the writes that wait for space.
        if read["is_ordered"] and not (self.checker.can_be_full and client["protocol"] == "vhost"):
            for rank in candidates:
                change = self.changes[rank]
                if change["connection"] == read["connection"] and not change["error"]:
                    change_first, change_end = self.get_bounds(change)
                    part = floor[max(0, change_first - first) : change_end - first]
                    numpy.maximum(part, rank, out=part)
                    self.checker.counts["reads_behind_pending_change"] += 1
        self.pending_reads[read["id"]] = dict(read=read, floor=floor, candidates=list(candidates))

    def is_overtaking(self, change, read):
        return (
            read["is_ordered"]
            and change["connection"] == read["connection"]
            and change["id"] > read["id"]
        )

    def observe_base(self, read, first, mask, value):
        """Records that the base has `value` in the sectors from `first` that `mask` selects."""
        if self.base is None:
            if value != 0:
                self.report("unwritten_data", "B2/X5", first + mask.argmax(), read)
            return
        part = self.family.contents[self.base][first : first + len(mask)]
        witnesses = self.family.witnesses[self.base][first : first + len(mask)]
        is_new = mask & (part == UNKNOWN)
        self.checker.counts["base_sectors_compared"] += int(mask.sum() - is_new.sum())
        part[is_new], witnesses[is_new] = value, read["id"]
        if (differences := mask & (part != value)).any():
            index = differences.argmax()
            self.report(
                "snapshot_changed",
                "N1/N3/N5",
                first + index,
                read,
                self.family.by_id.get(int(witnesses[index])),
            )

    def check_zeros(self, read, first, end, floor, candidates):
        unexplained = ~self.is_trim[floor]
        for rank in sorted(candidates) if unexplained.any() else []:
            trim = self.changes[rank]
            is_early = (
                self.is_overtaking(trim, read) and read["end"] - read["start"] < OVERTAKE_SECONDS
            )
            if trim["kind"] == "write" or is_early:
                continue
            trim_first, trim_end = self.get_bounds(trim)
            low, high = max(first, trim_first), min(end, trim_end)
            if low >= high:
                continue
            part = slice(low - first, high - first)
            mask = unexplained[part] & (floor[part] < rank)
            if rank in self.excluded:
                mask &= self.excluded[rank][low - trim_first : high - trim_first] == 0
            unexplained[part] &= ~mask
            current = self.floor[low:high]  # The base may have had zeros anyway.
            current[mask & (floor[part] > 0) & (current < rank)] = rank
        if (lost := unexplained & (floor > 0)).any():
            index = lost.argmax()
            self.report(
                "unexpected_zeros", "B1/B2", first + index, read, self.changes[floor[index]]
            )
        if (mask := unexplained & (floor == 0)).any():
            self.observe_base(read, first, mask, 0)

    def check_data(self, read, first, end, floor, value):
        rank = self.ranks.get(value, 0)
        if value < 0 or value not in self.family.by_id:
            return self.report("foreign_data", "B2/X5", first, read)
        write = self.family.by_id[value]
        if floor.max() > rank:
            index = floor.argmax()
            self.report(
                "stale_data", "B1/B2", first + index, read, write, self.changes[floor[index]]
            )
        elif not rank:
            self.observe_base(read, first, numpy.ones(end - first, bool), value)
        elif (write["attachment"], write["start"]) > (
            read.get("last_attachment", read["attachment"]),
            read["end"],
        ):
            self.report("future_data", "B2/N1", first, read, write)
        elif self.is_overtaking(write, read):
            self.checker.counts["overtaken_reads"] += 1
            if read["end"] - read["start"] < OVERTAKE_SECONDS or not self.checker.describe_faults(
                read["start"] - 15, read["end"]
            ):
                self.report("read_overtaken", "C8/C18", first, read, write)
        if rank in self.excluded:
            offset = self.get_bounds(write)[0]
            witnesses = self.excluded[rank][first - offset : end - offset]
            witness = self.family.by_id.get(int(witnesses.max()))
            # The zeros of a concurrent witness may be those of a later trim.
            if witness and witness["end"] < read["start"]:
                self.report("late_write", "B2", first + witnesses.argmax(), read, write, witness)
        numpy.maximum(self.floor[first:end], rank, out=self.floor[first:end])

    def finish_read(self, read):
        state, offset = self.pending_reads.pop(read["id"]), self.get_bounds(read)[0]
        # These can no longer start, so the read decides whether they have applied.
        settled = [
            rank
            for rank in state["candidates"]
            for change in [self.changes[rank]]
            if change["error"]
            and (
                change["attachment"] < read["attachment"]
                or change["is_settled"]
                and change["end"] < read["start"]
            )
        ]
        for first, end, value in read["runs"]:
            if first < self.family.origin and value != 0:
                self.report("foreign_data", "B2/X5", first - self.family.origin, read)
            first, end = self.family.clip_range(first, end)
            if first >= end:
                continue
            floor = state["floor"][first - offset : end - offset]
            if value == 0:
                self.check_zeros(read, first, end, floor, state["candidates"])
            else:
                self.check_data(read, first, end, floor, value)
            for rank in settled:
                change_first, change_end = self.get_bounds(self.changes[rank])
                low, high = max(first, change_first), min(end, change_end)
                if low < high and (
                    not self.is_trim[rank] if value == 0 else self.ranks.get(value, 0) < rank
                ):
                    if rank not in self.excluded:
                        self.excluded[rank] = numpy.zeros(change_end - change_first, numpy.int32)
                    self.excluded[rank][low - change_first : high - change_first] = read["id"]
                    self.checker.counts["reads_that_exclude_a_doubt"] += 1

    def make_snapshot_read(self, snapshot):
        """The instant follows the start of each write that a snapshot of its command has."""
        family, contents = self.family, self.family.contents[snapshot["key"]]
        bounds = [0, *((contents[1:] != contents[:-1]).nonzero()[0] + 1).tolist(), len(contents)]
        runs = [
            (family.origin + first, family.origin + end, int(contents[first]))
            for first, end in zip(bounds, bounds[1:])
            if contents[first] != UNKNOWN
        ]
        attachment, start = snapshot["first_attachment"], snapshot["start"]
        for other in family.snapshots.values():
            if other is snapshot or other["group"] == snapshot["group"] and not snapshot["message"]:
                for value in numpy.unique(family.contents[other["key"]]).tolist():
                    write = family.by_id.get(value)
                    if write and start < write["start"] < snapshot["end"]:
                        start = write["start"]
                        self.checker.counts["snapshots_with_concurrent_write"] += 1
                        if other is snapshot:
                            attachment = max(attachment, write["attachment"])
        self.checker.counts["snapshots_checked"] += bool(runs)
        family.by_id[snapshot["key"]] = dict(
            id=snapshot["key"],
            kind="snapshot",
            sector=family.origin,
            count=family.span,
            start=start,
            end=snapshot["end"],
            error=0,
            runs=runs,
            client=None,
            connection=None,
            volume=self.key,
            attachment=attachment,
            last_attachment=max(attachment, snapshot["last_attachment"]),
        )
        return family.by_id[snapshot["key"]]

    def check_requests(self):
        steps = []
        for request in self.requests + [
            self.make_snapshot_read(snapshot)
            for snapshot in self.family.snapshots.values()
            if snapshot["volume"] == self.key
        ]:
            if request["kind"] in CHANGE_KINDS:
                start, finish = self.start_change, self.finish_change
            elif request["runs"]:
                start, finish = self.start_read, self.finish_read
            else:
                continue
            steps += [
                (request["attachment"], request["start"], 0, request["id"], start, request),
                (
                    request.get("last_attachment", request["attachment"]),
                    request["end"],
                    1,
                    request["id"],
                    finish,
                    request,
                ),
            ]
        for *_, function, request in sorted(steps, key=lambda step: step[:4]):
            function(request)


class Checker:
    def __init__(self, run):
        self.run, self.violations = run, []
        self.counts, self.maxima = collections.Counter(), collections.Counter()
        self.can_be_full = "filler" in run["options"]["families"]
        self.shared_replies = []

    def report(self, kind, promise, message, time=None):
        faults = f"\n      faults: {self.describe_faults(time - 20, time)}" if time else ""
        self.violations.append((kind, promise, message + faults))

    def format_time(self, time):
        return f"{time - self.run['start']:.3f}"

    def format_request(self, request, sector=None):
        values = [
            value
            for first, end, value in request["runs"]
            if sector is not None and first <= sector < end
        ]
        return (
            f"#{request['id']} {request['kind']} {request['sector']}+{request['count']}"
            f" [{self.format_time(request['start'])}, {self.format_time(request['end'])}]"
            + "".join(
                f" {key}={request[key]}"
                for key in ("error", "volume", "attachment", "client", "connection")
            )
            + (f" -> {values[0]}" if values else "")
        )

    def describe_faults(self, start, end):
        origin = self.run["start"]
        return "; ".join(
            f"{fault['kind']} {','.join(fault['nodes'])} {fault['start'] - origin:.1f}-"
            f"{fault['end'] - origin:.1f}"
            for fault in self.run["intervals"]
            if fault["start"] < end and fault["end"] > start and fault["kind"] != "clock"
        )

    def check_contents(self, family):
        for event in family.events["image"]:
            reader = VolumeChecker(self, family, next(iter(family.volumes)))
            reader.base = event["snapshot"]
            read = dict(
                id=0,
                kind=f"export {event['options']}",
                sector=0,
                count=0,
                start=event["time"],
                end=event["time"],
                error=0,
                runs=event["runs"],
                volume=None,
                attachment=None,
                client=None,
                connection=None,
            )
            self.counts["exports"] += 1
            for first, end, value in event["runs"]:
                reader.observe_base(
                    read, first - family.origin, numpy.ones(end - first, bool), value
                )
        for key in sorted(family.volumes, reverse=True):  # Each clone precedes its origin.
            self.counts["volumes_" + family.volumes[key]["role"]] += 1
            VolumeChecker(self, family, key).check_requests()
        for event in family.events["bitmap"]:
            new, old = family.contents[event["snapshot"]], family.contents[event["since"]]
            is_missing = (new != old) & (new != UNKNOWN) & (old != UNKNOWN)
            # A clone that has grown shows zeros beyond the snapshot's end, where no bitmap exists.
            is_missing[family.snapshots[event["snapshot"]]["size"] - family.origin :] = False
            self.counts["bitmap_changed_sectors"] += int(is_missing.sum())
            for first, end in event["dirty"]:
                is_missing[slice(*family.clip_range(first, end))] = False
            if is_missing.any():
                index = is_missing.argmax()
                self.report(
                    "bitmap_incomplete",
                    "N3",
                    (
                        f"{family.snapshots[event['snapshot']]['name']} since"
                        f" {family.snapshots[event['since']]['name']}"
                        f" at {self.format_time(event['time'])}:"
                        f" {is_missing.sum()} sectors, such as {index + family.origin} with"
                        f" {old[index]} and {new[index]}"
                    ),
                    event["time"],
                )

    def find_arrival_time(self, family, move):
        """Returns when a moved guest continued, which is later if its first connection failed."""
        for event in family.events["disconnected"]:
            if event["client"] == move["client"] and 0 <= event["start"] - move["time"] < 0.05:
                return event["time"]
        return move["time"]

    def check_reply_order(self, family):
        """Overlapping NBD requests, and vhost-user changes of one queue, complete in order."""
        pending = collections.defaultdict(dict)
        steps = [
            (time, is_end, index, request)
            for index, request in enumerate(family.requests)
            for is_end, time in enumerate((request["start"], request["end"]))
            if request["kind"] != "status"
            and not request["error"]
            and not request["is_resent"]
            and family.clients[request["client"]]["queue_count"] == 1
        ]
        first_replies, moves = {}, collections.defaultdict(list)
        for event in family.events["ring_stop"]:
            if event["has_moved"]:
                moves[event["client"]].append(self.find_arrival_time(family, event))
        for time, is_end, _, request in sorted(steps, key=lambda step: step[:3]):
            others = pending[request["connection"]]
            if not is_end:
                others[request["id"]] = request
                continue
            del others[request["id"]]
            # A guest that has moved has a new connection to the agent. It reads the completions of
            # the previous one first.
            move_count = bisect.bisect(moves[request["client"]], time)
            key = request["connection"], move_count
            is_inherited = (
                move_count and request["start"] < moves[request["client"]][move_count - 1]
            )
            first_reply = first_replies.get(key, time)
            if (
                not is_inherited
                or request["earliest_end"] > moves[request["client"]][move_count - 1]
            ):
                first_replies.setdefault(key, time)
            is_nbd = family.clients[request["client"]]["protocol"] == "nbd"
            for other in others.values():
                if other["id"] > request["id"] or not has_overlap(other, request):
                    continue
                if request["kind"] == "read" and (other["kind"] == "read" or not is_nbd):
                    continue
                if other["kind"] == "read" and (
                    time - other["start"] >= OVERTAKE_SECONDS or other["start"] <= first_reply
                ):
                    continue
                self.report(
                    "reply_order",
                    "C8/C18",
                    f"{family.name}: {self.format_request(request)}"
                    f" before {self.format_request(other)}",
                    time,
                )

    def check_fencing(self, family):
        """No request succeeds after a later attachment has had a success, and no change after a
        change of a later client."""
        for requests in family.by_volume.values():
            successes = sorted(
                (item for item in requests if not item["error"]), key=lambda item: item["end"]
            )
            for kind, promise, field, items in (
                ("fenced_success", "D10/X4", "attachment", successes),
                (
                    "superseded_write",
                    "D11/D18",
                    "client",
                    [item for item in successes if item["kind"] in CHANGE_KINDS],
                ),
            ):
                ends = [item["end"] for item in items]
                newest = numpy.maximum.accumulate([0] + [item[field] for item in items])
                for item in items:
                    if newest[bisect.bisect_left(ends, item["start"])] > item[field]:
                        self.report(
                            kind, promise, f"{family.name} {self.format_request(item)}", item["end"]
                        )
        detachments = {
            event["client"]: event["time"] for event in family.events["forced_detachment"]
        }
        for request in family.requests:
            if request["kind"] in CHANGE_KINDS and request["start"] > detachments.get(
                request["client"], INFINITY
            ):
                if not request["error"]:
                    self.report(
                        "detached_write",
                        "D16",
                        f"{family.name} {self.format_request(request)}",
                        request["end"],
                    )
        self.counts["forced_detachments"] += len(detachments)
        for event in family.events["detachment_in_use"]:
            self.report("detachment_in_use", "C16", f"{family.name} {event}", event["time"])
        attachments = {}
        for client in family.clients.values():
            identity = client["volume"], client["attachment"]
            if attachments.setdefault(client["path"], identity) != identity:
                self.report("reused_path", "C2", f"{family.name} {client}")

    def list_ambiguous_connections(self, family):
        """VM-60: the clients share a process, so each NBD writer whose close its agent has not seen
        excuses one later connection to that socket on which every write gets EPERM."""
        changes = collections.defaultdict(list)
        for request in family.requests:
            if (
                request["kind"] in CHANGE_KINDS
                and family.clients[request["client"]]["protocol"] == "nbd"
            ):
                changes[request["connection"]].append(request)
        writers = {requests[0]["client"] for requests in changes.values()}
        closes = [
            event
            for event in family.events["removed"] + family.events["connection_lost"]
            if event["client"] in writers
            and any(
                start - 1 < event["time"] < end + 1
                for start, end, _ in self.list_outages(family.clients[event["client"]]["host"])
            )
        ]
        connections = set()
        superseded = {event["client"]: event["time"] for event in family.events["superseded"]}
        for connection, requests in changes.items():
            if requests[0]["end"] > superseded.get(requests[0]["client"], INFINITY):
                continue
            path = family.clients[requests[0]["client"]]["path"]
            causes = [
                event
                for event in closes
                if event["time"] < requests[0]["end"]
                and family.clients[event["client"]]["path"] == path
            ]
            if causes and {request["error"] for request in requests} - {NO_REPLY} == {errno.EPERM}:
                closes.remove(causes[0])
                connections.add(connection)
        return connections

    def check_errors(self, family):
        ambiguous_connections = self.list_ambiguous_connections(family)
        revocations = {
            event["client"]: event
            for kind in ("superseded", "migrated", "fenced")
            for event in family.events[kind]
        }
        reserved = {
            event["volume"] for event in family.events["reserved_space"] if event["is_reserved"]
        }
        for request in family.requests:
            protocol = family.clients[request["client"]]["protocol"]
            if request["error"] in (0, NO_REPLY):
                self.counts[
                    "unanswered" if request["error"] else f"{protocol}_{request['kind']}"
                ] += 1
                self.counts["resent_requests"] += request["is_resent"]
                self.counts["requests_over_32MiB"] += request["count"] > 65536 and request[
                    "kind"
                ] in ("read", "write")
                continue
            event = revocations.get(request["client"])
            if (
                event
                and request["end"] > event["time"]
                and (event["kind"] == "fenced" or request["kind"] in CHANGE_KINDS)
            ):
                self.counts["refused_" + event["kind"]] += 1
            elif request["connection"] in ambiguous_connections and request["kind"] in CHANGE_KINDS:
                self.counts["refused_by_VM-60"] += 1
            elif (
                request["error"] == errno.ENOSPC
                and request["kind"] == "write"
                and self.can_be_full
                and request["volume"] not in reserved
            ):
                self.counts["refused_no_space"] += 1
            else:
                self.report(
                    f"error_{errno.errorcode[request['error']]}",
                    "B3/C5/S11",
                    f"{family.name} {protocol} {self.format_request(request)}",
                    request["end"],
                )
        for event in family.events["command"]:
            if event["status"] and event["program"] == "flowdisk":
                self.counts["failed_commands"] += 1
                lines = [line for line in event["error"].splitlines() if ": warning: " not in line]
                if event["status"] != 1 or len(lines) != 1:
                    self.report("error_format", "O4", f"{family.name} {event}", event["time"])
        for event in family.events["snapshot"]:
            if event["has_failed"] and event["exists"] and "may have" not in event["message"]:
                self.report("failed_command_applied", "O4", f"{family.name} {event}", event["time"])
        for event in (
            family.events["protocol_violation"]
            + family.events["task_failure"]
            + [event for event in family.events["verification"] if not event["is_complete"]]
        ):
            self.report(event["kind"], "B3/C6", f"{family.name} {event}", event["time"])
        for event in family.events["missing_snapshot"]:
            self.report("missing_snapshot", "N7", f"{family.name} {event}", event["time"])
        for event in family.events["restore"]:
            self.counts["snapshots_across_restores"] += event["snapshot_count"]
        for event in family.events["action"]:
            self.counts["action_" + event["action"]] += 1

    def check_overwrites(self, family):
        """A write gets no ENOSPC if all its sectors were written since the last snapshot."""
        for key, requests in family.by_volume.items():
            if not any(request["error"] == errno.ENOSPC for request in requests):
                continue
            write_starts, trim_ends, copies = numpy.zeros(family.span), numpy.zeros(family.span), {}
            steps = [
                (event["start"], "snapshot", event)
                for event in family.events["snapshot"]
                if event["volume"] == key
            ]
            for request in requests:
                if request["kind"] in ("trim", "zero"):
                    steps.append((request["start"], "trim", request))
                elif request["error"] == errno.ENOSPC:
                    steps += [
                        (request["start"], "start", request),
                        (request["end"], "end", request),
                    ]
                elif request["kind"] == "write" and not request["error"]:
                    steps.append((request["end"], "write", request))
            for _, step, item in sorted(steps, key=lambda step: step[:2]):
                if step == "snapshot":
                    numpy.maximum(trim_ends, item["end"] + 60 * item["has_failed"], out=trim_ends)
                    continue
                part = slice(*family.clip_range(item["sector"], item["sector"] + item["count"]))
                if step == "trim":
                    trim_ends[part] = numpy.maximum(
                        trim_ends[part], item["end"] + 30 * bool(item["error"])
                    )
                elif step == "write":
                    write_starts[part] = item["start"]
                elif step == "start":
                    copies[item["id"]] = write_starts[part].copy()
                elif (copies.pop(item["id"]) > trim_ends[part]).all():
                    self.report(
                        "overwrite_refused",
                        "S3",
                        f"{family.name} {self.format_request(item)}",
                        item["end"],
                    )

    def list_outages(self, prefix):
        return [
            (fault["start"], fault["end"], node)
            for fault in self.run["intervals"]
            if fault["kind"] in OUTAGE_KINDS
            for node in fault["nodes"]
            if node.startswith(prefix)
        ]

    def list_agent_outages(self, family, client):
        """Returns the outages of each host during the time that `client` has used it."""
        moves = [(-INFINITY, client["host"])] + [
            (event["time"], event["host"])
            for event in family.events["ring_stop"]
            if event["client"] == client["client"] and event["has_moved"]
        ]
        return [
            (max(start, arrival), min(end, departure))
            for (arrival, host), (departure, _) in zip(moves, moves[1:] + [(INFINITY, None)])
            for start, end, _ in self.list_outages(host)
            if start < departure and end > arrival
        ]

    def check_ring_stops(self, family):
        for event in family.events["ring_stop"]:
            self.counts["ring_stops"] += 1
            self.counts["moved_guests"] += event["has_moved"]
            seconds = event["stop_time"] - event["start"]
            self.counts["ring_stops_with_returned_requests"] += seconds > 1.9
            if any(
                start < event["stop_time"] and end > event["start"]
                for start, end in self.list_agent_outages(family, family.clients[event["client"]])
            ):
                continue
            self.maxima["ring_stop"] = max(self.maxima["ring_stop"], round(seconds, 1))
            if seconds > RING_STOP_SECONDS:
                self.report("slow_ring_stop", "C24", f"{family.name} {event}", event["time"])

    def list_exemptions(self, family, client):
        """Returns the times without the agent, without two servers, or without a needed manager."""
        servers, etcd = self.list_outages("server"), self.list_outages("etcd")
        exemptions = self.list_agent_outages(family, client)
        exemptions += [
            (event["start"], event["time"])
            for event in family.events["ring_stop"] + family.events["suspension"]
            if event["client"] == client["client"]
        ]
        exemptions += [
            (max(first[0], second[0]), min(first[1], second[1]))
            for first in servers
            for second in servers
            if first[2] < second[2]
        ]
        if int(self.run["shape"]["servers"]) == 2:  # Writes wait while only one server is up.
            exemptions += [outage[:2] for outage in servers]
        exemptions += [
            (start, end)
            for start, end, _ in etcd
            if any(other[0] < end and other[1] + 3 > start for other in servers)
        ]
        needs = [
            (event["time"], event["end"])
            for event in family.events["migration"]
            if event["volume"] == client["volume"]
        ]
        needs += [
            (fault["start"], fault["end"] + 5)
            for fault in self.run["intervals"]
            if fault["kind"] == "wipe" and client["host"] in fault["nodes"]
        ]
        managers = (
            self.list_outages("manager")
            + etcd
            + [
                (fault["start"], fault["end"], None)
                for fault in self.run["intervals"]
                if any(target.startswith("manager") for _, target in fault.get("pairs", []))
            ]
        )
        exemptions += [
            (start, end)
            for start, end, _ in managers
            if any(start < last and end > first for first, last in needs)
        ]
        return sorted((start, end) for start, end in exemptions if start < end)

    def check_stalls(self, family):
        """Measures each client's gaps between replies, and each request's own wait."""
        fences = {
            event["client"]: event["time"]
            for kind in ("fenced", "superseded", "migrated")
            for event in family.events[kind]
        }
        steps, waits = collections.defaultdict(list), collections.defaultdict(list)
        for request in family.requests:
            is_waiting_for_space = (
                self.can_be_full
                and not family.style["reserves_space"]
                and family.clients[request["client"]]["protocol"] == "vhost"
            )
            if not is_waiting_for_space:
                steps[request["client"]] += [
                    (request["start"], 1, False),
                    (request["end"], -1, request["error"] != NO_REPLY),
                ]
            if request["end"] - request["start"] > 3 and (
                not is_waiting_for_space or request["kind"] == "read"
            ):
                waits[request["client"]].append(
                    ("latency", request["start"], request["end"], request)
                )
        for event in family.events["disconnected"]:
            steps[event["client"]] += [
                (event["start"], 1, False),
                (event["time"] + 0.05, -1, False),
            ]
        for number, client in family.clients.items():
            if family.style["limits"] != [0]:  # The connections of a limited disk take turns.
                steps[number] += [
                    (request["end"], 0, True)
                    for request in family.by_volume[client["volume"]]
                    if not request["error"]
                ]
            waiting_count, gap_start = 0, None
            for time, change, is_reply in sorted(steps[number]):
                gap_start = gap_start if waiting_count else time
                waiting_count += change
                if is_reply or not waiting_count:
                    if gap_start and time - gap_start > 1:
                        waits[number].append(("stall", gap_start, time, None))
                    gap_start = time
            exemptions, has_reported = (
                self.list_exemptions(family, client) if waits[number] else [],
                set(),
            )
            for kind, start, end, request in waits[number]:
                end, longest, position = min(end, fences.get(number, INFINITY)), 0, start
                for first, last in exemptions + [(end, INFINITY)]:
                    if last > position and first <= end:
                        longest, position = max(longest, first - position), last
                if kind == "latency" and family.style["limits"] != [0]:
                    continue  # A queue may take longer to drain at its limit.
                self.maxima[kind] = max(self.maxima[kind], round(longest, 1))
                if longest > STALL_SECONDS and (kind, round(end)) not in has_reported:
                    has_reported.add((kind, round(end)))
                    self.report(
                        kind,
                        "B3",
                        (
                            f"{family.name} volume {client['volume']} client {number}"
                            f" on {client['host']} over {client['protocol']}: {longest:.1f} s"
                            f" in [{self.format_time(start)}, {self.format_time(end)}]"
                            f" {self.format_request(request) if request else ''}"
                            f"\n      faults: {self.describe_faults(start - 15, end)}"
                        ),
                    )

    def check_windows(self, name, requests, policies):
        """Counts only the replies that certainly arrived within a window."""
        requests = sorted(requests, key=lambda request: request["end"])
        ends, earliest_ends = (
            numpy.array([request[key] for request in requests]) for key in ("end", "earliest_end")
        )
        sizes = numpy.array(
            [
                request["count"] * 512 * (request["kind"] in ("read", "write"))
                for request in requests
            ]
        )
        for field, costs in ("limit", numpy.maximum(1, (sizes + 8191) // 8192)), (
            "bandwidth",
            sizes,
        ):
            budgets = numpy.zeros(len(ends))
            for policy, successor in zip(policies, policies[1:] + [dict(time=INFINITY)]):
                applies = (ends >= policy["start"]) & (ends - 5 <= successor["time"])
                budgets[applies] = numpy.maximum(budgets[applies], 5 * policy[field] or INFINITY)
            budgets[budgets == 0] = INFINITY
            firsts, totals = numpy.searchsorted(ends, ends - 5, "right"), numpy.cumsum([0, *costs])
            shares = (totals[1:] - totals[firsts]) / budgets
            self.counts[f"{field}_windows"] += int((budgets < INFINITY).sum())
            worst = (0, 0)
            for index in (shares > 0.98).nonzero()[0]:
                window = slice(firsts[index], index + 1)
                total = costs[window][earliest_ends[window] > ends[index] - 5].sum()
                if budgets[index] >= costs[window].max():
                    worst = max(worst, (total / budgets[index], ends[index]))
            key = "shared_share" if name == "the aggregated policy" else f"{field}_share"
            self.maxima[key] = max(self.maxima[key], round(float(worst[0]), 4))
            if worst[0] > 1:
                self.report(
                    f"{field}_exceeded",
                    "B4/L1/L7",
                    f"{name}: {worst[0]:.1%} in the window"
                    f" that ends at {self.format_time(worst[1])}",
                    worst[1],
                )

    def check_limits(self, family):
        by_name = collections.defaultdict(list)
        for key, requests in family.by_volume.items():
            by_name[family.volumes[key]["name"]] += [item for item in requests if not item["error"]]
        for name, requests in by_name.items():
            policies = [event for event in family.events["policy"] if event["name"] == name]
            if requests and any(policy["limit"] for policy in policies):
                self.check_windows(name, requests, policies)
            for policy, successor in zip(policies, policies[1:] + [dict(start=INFINITY)]):
                self.shared_replies += [
                    request
                    for request in requests
                    if policy["policy"]
                    and policy["time"] < request["start"]
                    and request["end"] < successor["start"]
                ]

    def check_family(self, record):
        family = Family(record)
        for check in (
            self.check_contents,
            self.check_reply_order,
            self.check_fencing,
            self.check_errors,
            self.check_overwrites,
            self.check_stalls,
            self.check_limits,
            self.check_ring_stops,
        ):
            check(family)

    def check_pool(self):
        if self.shared_replies:
            self.check_windows(
                "the aggregated policy",
                self.shared_replies,
                [dict(start=0, time=0, limit=SHARED_LIMIT, bandwidth=0)],
            )
        for event in self.run["exits"]:
            self.report(
                "node_exit",
                "crash",
                f"{event['node']} at {self.format_time(event['time'])}:" f" {event['log']}",
                event["time"],
            )
        for kind, promise, message in self.run["failures"]:
            self.report(kind, promise, message)
        for time, status in self.run["statuses"]:
            lacks_copies = status["degraded_groups"] or status["unavailable_groups"]
            if (
                status["health"] == "ok"
                and (lacks_copies or status["problems"])
                or status["unavailable_groups"]
                and status["health"] != "unavailable"
                or lacks_copies
                and (status["survives_server_loss"] or status["ready"])
            ):
                self.report("contradictory_status", "O7/O10/O11", str(status), time)
        for fault in self.run["intervals"]:
            self.counts["faults"] += fault["kind"] != "clock"
            self.counts["metadata_restores"] += fault["kind"] == "restore"


def load_pickle(path):
    with open(path, "rb") as file:
        return pickle.load(file)


def check_directory(directory):
    checker = Checker(load_pickle(directory + "/run.pickle"))
    for path in sorted(glob.glob(directory + "/*.record")):
        checker.check_family(load_pickle(path))
    checker.check_pool()
    kinds = collections.Counter()
    for kind, promise, message in checker.violations:
        kinds[kind] += 1
        if kinds[kind] <= 3:
            print(f"VIOLATION {kind} ({promise}): {message}")
    with open(directory + "/summary.json", "w") as file:
        json.dump(
            dict(counts=checker.counts, maxima=checker.maxima, violations=checker.violations),
            file,
            indent=1,
            default=int,
        )
    print("counts:", {key: int(value) for key, value in sorted(checker.counts.items())})
    print("maxima:", dict(checker.maxima))
    for error in checker.run["errors"]:
        print("harness error:", error)
    print(f"expected no violation, got {dict(kinds) or 'none'}")
    return 1 if kinds else 2 if checker.run["errors"] else 0


def print_timeline(directory, name, volume=None, sector=None):
    checker, record = Checker(load_pickle(directory + "/run.pickle")), load_pickle(
        f"{directory}/{name}.record"
    )
    lines = [
        (
            entry.get("start", entry.get("time")),
            " ".join(
                f"{key}={checker.format_time(value) if key in ('start', 'end', 'time') else value}"
                for key, value in entry.items()
                if key not in ("path", "runs", "dirty", "pairs", "program")
            ),
        )
        for entry in checker.run["intervals"] + record["events"]
    ]
    for request in Family(record).by_volume[int(volume)] if volume else []:
        if (
            sector is None
            or request["sector"] <= int(sector) < request["sector"] + request["count"]
        ):
            lines.append(
                (request["start"], checker.format_request(request, sector and int(sector)))
            )
    for time, line in sorted(lines):
        print(checker.format_time(time), line)


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    sys.exit(check_directory(sys.argv[1]) if len(sys.argv) == 2 else print_timeline(*sys.argv[1:]))
