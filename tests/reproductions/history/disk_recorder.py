"""Drives one disk with requests and administrative actions, and records every request and reply."""
import collections
import contextlib
import errno
import itertools
import json
import os
import pickle
import random
import select
import subprocess
import time
import zlib

from transports import NbdTransport, ProtocolViolation, VhostTransport, decode_read, encode_write

MIB = 2048  # sectors
NO_REPLY = -1
KINDS = ("read", "write", "trim", "zero", "status", "flush", "long_trim", "long_status")
# `earliest_end` is a lower bound of the reply's arrival; `runs` are the sector runs of a read, or
# the holes of a status.
Request = collections.namedtuple(
    "Request",
    (
        "id kind sector count start end earliest_end error runs "
        "client connection attachment generation"
    ),
)
# span: sectors in use. sizes: upper bounds of a request's sectors. rate: offered units/s. weights:
# one for each of KINDS.
STYLES = {
    "hot": dict(
        span=512, sizes=[1, 8, 24, 200], depth=16, rate=400, weights=[50, 36, 4, 4, 4, 1, 1, 1]
    ),
    # Most writes have the range of the previous one, and execute together with it.
    "repeated": dict(
        span=512,
        sizes=[1, 16, 128],
        depth=16,
        rate=1500,
        repeat_share=0.8,
        weights=[15, 80, 1, 1, 1, 1, 0, 0],
    ),
    # Reads and partial overlaps execute together with the earlier writes.
    "pipelined": dict(
        span=96,
        sizes=[2, 8, 24],
        depth=32,
        rate=1000,
        burst_seconds=0.2,
        weights=[44, 52, 1.5, 1, 1, 0.5, 0, 0],
    ),
    "mixed": dict(
        span=12 * MIB,
        sizes=[2, 16, 16, 128, 600],
        depth=16,
        rate=700,
        weights=[50, 40, 3, 3, 3, 1, 0.15, 1],
    ),
    "large": dict(
        span=40 * MIB,
        sizes=[300] * 8 + [2 * MIB] * 10 + [8 * MIB] * 2 + [31 * MIB],
        depth=4,
        rate=900,
        weights=[45, 40, 5, 5, 5, 1, 1, 2],
    ),
    "tiny": dict(
        span=6 * MIB, sizes=[1, 1, 3], depth=32, rate=400, weights=[25, 60, 6, 4, 3, 0, 0.05, 1]
    ),
    "sparse": dict(
        span=MIB // 2,
        region_count=16,
        sizes=[2, 16, 200],
        depth=12,
        rate=300,
        weights=[50, 40, 2, 2, 2, 0, 1.5, 3],
    ),
    "trimmer": dict(
        span=8 * MIB, sizes=[2, 16, 200], depth=12, rate=400, weights=[50, 36, 3, 3, 2, 0, 3, 4]
    ),
    "cold": dict(
        span=16 * MIB, sizes=[16, 128], depth=16, rate=500, weights=[70, 25, 1, 1, 2, 0, 0, 0.5]
    ),
    "limited": dict(
        span=2 * MIB,
        sizes=[2, 16, 16, 128],
        depth=16,
        rate=1500,
        limits=[200, 300, 500],
        weights=[50, 40, 3, 3, 2, 1, 0.3, 0.3],
    ),
    "capped": dict(
        span=8 * MIB,
        sizes=[2, 16, 128, 2 * MIB, 4 * MIB],
        depth=6,
        rate=1500,
        limits=[300, 500, 1000],
        weights=[50, 40, 3, 3, 2, 1, 0.3, 0.3],
    ),
    "shared": dict(
        span=2 * MIB,
        sizes=[2, 16, 16, 128],
        depth=16,
        rate=1500,
        policy_limit=800,
        weights=[50, 40, 3, 3, 2, 1, 0, 0],
    ),
    "shared_cap": dict(
        span=2 * MIB,
        sizes=[2, 16, 16, 64],
        depth=16,
        rate=1500,
        policy_limit=800,
        policy_bandwidth=3 << 20,
        weights=[50, 40, 3, 3, 2, 1, 0.1, 0.1],
    ),
    "deep": dict(
        span=4 * MIB,
        sizes=[1, 8, 32, 200],
        depth=900,
        rate=3000,
        burst_seconds=1.2,
        weights=[45, 40, 5, 5, 4, 1, 0.2, 0.3],
    ),
    "huge": dict(
        span=64 * MIB,
        sizes=[300, 4 * MIB, 31 * MIB],
        depth=8,
        rate=3000,
        burst_seconds=3,
        weights=[45, 40, 5, 5, 5, 1, 1, 2],
    ),
    "filler": dict(
        span=400 * MIB,
        sizes=[128, 1024],
        depth=8,
        rate=2500,
        weights=[25, 70, 2, 2, 1, 0, 0.03, 0.1],
    ),
    "reserved": dict(
        span=32 * MIB,
        sizes=[16],
        depth=32,
        rate=1e9,
        reservation=400,
        limits=[600],
        steady=True,
        weights=[70, 30, 0, 0, 0, 0, 0, 0],
    ),
    "greedy": dict(
        span=16 * MIB,
        sizes=[512],
        depth=8,
        rate=1e9,
        steady=True,
        weights=[70, 30, 0, 0, 0, 0, 0, 0],
    ),
}
STYLES["repeated_limited"] = STYLES["repeated"] | dict(limits=[200, 500, 1000])


class Client:
    """One VM or tool, which reconnects to one socket path."""

    def __init__(self, identifier, export, protocol, attachment):
        self.id, self.export, self.protocol, self.attachment = (
            identifier,
            export,
            protocol,
            attachment,
        )
        self.transport, self.is_open, self.connection = None, False, 0
        self.pending, self.is_active, self.reconnects, self.expiry = {}, True, True, None
        self.is_read_only = self.is_write_only = False
        self.retry_time = self.poll_time = self.next_request_time = 0
        self.disconnect_time = time.monotonic()


class DiskRecorder:
    def __init__(self, name, style, seed, hosts, actions, directory, phase):
        self.name, self.style, self.hosts, self.actions = name, STYLES[style], hosts, actions
        self.directory, self.phase = directory, phase
        self.random, self.tag = random.Random(f"{seed}/{name}"), zlib.crc32(name.encode())
        self.identifiers = itertools.count(1)
        self.requests, self.events, self.clients = [], [], []
        self.readers = []
        self.attachment = self.generation = 0
        self.doubtful_ranges, self.recent_ranges = collections.deque(maxlen=48), collections.deque(
            maxlen=64
        )
        self.scripted_reads, self.is_generating = collections.deque(), True
        self.read_only_until = self.idle_until = 0
        self.progress_time = self.token_time = time.monotonic()
        span = self.style["span"]
        self.regions = [(0, span + self.random.randrange(16))]
        for index in range(1, self.style.get("region_count", 1)):
            boundary = (
                index if index < 8 else 512 + index - 11
            ) << 23  # multiples of 4 GiB, around 2 TiB too
            self.regions.append((boundary - span // 2, span))
        self.size = sum(self.regions[-1])

    def log_event(self, kind, **fields):
        self.events.append(dict(time=time.monotonic(), kind=kind, **fields))

    # Coroutines: each yields to the I/O loop while it waits.

    def wait_until(self, predicate, timeout):
        deadline = time.monotonic() + timeout
        while not predicate() and time.monotonic() < deadline:
            yield

    def wait_seconds(self, seconds):
        yield from self.wait_until(lambda: False, seconds)

    def run_command(self, verb, *options, **retry_options):
        return (yield from self.run_program(["disk", verb, self.name, *options], **retry_options))

    def run_program(self, arguments, attempts=60, accepted_errors=()):
        for _ in range(attempts):
            start = time.monotonic()
            process = subprocess.Popen(
                ["flowdisk", *map(str, arguments)],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            yield from self.wait_until(lambda: process.poll() is not None, 90)
            process.kill()
            output, error = process.communicate()
            self.log_event(
                "command",
                arguments=arguments[1:],
                is_own_disk=(arguments[0], arguments[2]) == ("disk", self.name),
                start=start,
                status=process.returncode,
                error=error.strip(),
            )
            if process.returncode == 0 or any(text in error for text in accepted_errors):
                return output
            yield from self.wait_seconds(0.7)
        if attempts == 60:
            raise RuntimeError(f"disk {self.name}: {arguments} failed {attempts} times: {error}")

    def add_client(self, export, protocol=None):
        client = Client(
            next(self.identifiers),
            export,
            protocol or self.random.choice(["nbd", "nbd", "vhost"]),
            self.attachment,
        )
        self.clients.append(client)
        self.log_event(
            "client",
            client=client.id,
            host=export["host"],
            protocol=client.protocol,
            path=export["vhost_user_socket"],
            attachment=self.attachment,
        )
        return client

    def attach_disk(self, hosts, *options):
        for _ in range(40):
            output = yield from self.run_command(
                "attach", "--host", self.random.choice(hosts), "--json", *options, attempts=1
            )
            if output:
                self.attachment += 1
                self.primary = self.add_client(json.loads(output))
                return
            options = ["--force"]
        raise RuntimeError(f"disk {self.name}: attach failed 40 times")

    def create_disk(self):
        if "policy_limit" in self.style:
            limit, bandwidth = self.style["policy_limit"], self.style.get("policy_bandwidth", 0)
            self.log_event("policy", start=time.monotonic(), limit=limit, bandwidth=bandwidth)
            if not self.attachment:  # All but the first disk find that the policy exists.
                subprocess.run(
                    [
                        "flowdisk",
                        "policy",
                        "create",
                        "shared",
                        "--type",
                        "aggregated",
                        "--reservation",
                        "300",
                        "--limit",
                        str(limit),
                        "--bandwidth",
                        str(bandwidth),
                    ],
                    capture_output=True,
                )
            return (
                yield from self.run_command(
                    "create",
                    "--size",
                    self.size * 512,
                    "--policy",
                    "shared",
                    accepted_errors=["exists"],
                )
            )
        limit = self.random.choice(self.style.get("limits", [0]))
        reservation = self.style.get(
            "reservation", self.random.choice([0, 0, 0 if self.style.get("steady") else 100])
        )
        self.log_event("policy", start=time.monotonic(), limit=limit, bandwidth=0)
        yield from self.run_command(
            "create",
            "--size",
            self.size * 512,
            "--limit",
            limit,
            "--reservation",
            reservation,
            "--allow-overcommit",
            accepted_errors=["exists"],
        )

    def drain_client(self, client):
        client.is_active = False
        yield from self.wait_until(lambda: not client.pending, 150)

    def list_other_hosts(self):
        return [host for host in self.hosts if host != self.primary.export["host"]]

    def remove_readers(self):
        while self.readers:
            self.remove_client(self.readers.pop())

    def fence_clients(self):
        """Returns the clients of the current attachment, which the caller ends by force."""
        clients, self.readers = [self.primary, *self.readers], []
        for client in clients:
            self.log_event("fenced", client=client.id)
        return clients

    def run_backup(self):
        """Adds a read-only connection, which stays until the next detachment."""
        if len(self.readers) < 3:
            self.readers.append(self.add_client(self.primary.export, "nbd"))
            self.readers[-1].is_read_only = True
        yield

    def run_invalid(self):
        """Sends invalid requests and then a malformed header on a further connection."""
        try:
            transport = NbdTransport(self.primary.export["nbd_uri"].split("socket=")[1])
        except OSError:
            return

        def poll_until(predicate):
            yield from self.wait_until(lambda: transport.process_events() or predicate(), 30)

        cases = []
        with contextlib.suppress(OSError), contextlib.closing(transport):
            yield from poll_until(lambda: transport.is_ready)
            size = transport.size_sectors
            cases += [("unknown", 0, 1, errno.EINVAL), ("read", 0, 32 * MIB + 1, errno.EINVAL)]
            for kind in "read", "write", "trim", "zero", "status":
                cases += [(kind, *bounds, errno.EINVAL) for bounds in ((0.5, 1), (0, 1.5), (0, 0))]
                error = errno.ENOSPC if kind in ("write", "zero") else errno.EINVAL
                # The export may have grown since the handshake, but not beyond `self.size`.
                cases += [(kind, max(size, self.size) - 1, 2, error), (kind, 2**55 - 1, 2, error)]
            for tag, (kind, sector, count, _) in enumerate(cases):
                data = b"x" * int(count * 512) if kind == "write" else None
                transport.submit_request(tag, kind, sector, count, data)
            yield from poll_until(lambda: not transport.requests)
            transport.output += bytes(28)
            yield from poll_until(lambda: False)
            self.log_event("protocol_violation", message="a malformed stream stayed open for 30 s")
        for tag, error, _ in transport.completions:
            self.log_event(
                "invalid_request", request=cases[tag][:3], expected=cases[tag][3], error=error
            )

    def run_refusal(self):
        """Runs a command that is invalid for a disk in use, and records the disk's state."""
        if self.primary.disconnect_time:
            return
        arguments = self.random.choice(
            [
                ("detach",),
                ("delete",),
                ("attach", "--host", self.random.choice(self.list_other_hosts())),
                ("resize", "--size", 512),
                ("set-policy", "--reservation", "1M", "--limit", 0, "--bandwidth", 0),
            ]
        )
        output = yield from self.run_command(*arguments, attempts=1)
        self.log_event(
            "refusal",
            arguments=arguments,
            is_accepted=output is not None,
            state=json.loads((yield from self.run_command("show", "--json"))),
            expected=dict(host=self.primary.export["host"], size_bytes=self.size * 512),
        )

    def run_reconnect(self):
        previous = self.primary
        yield from self.wait_until(lambda: previous.pending, 1)
        if self.random.random() < 0.5 or not (previous.is_open and previous.transport.is_ready):
            self.remove_client(previous)
        else:
            previous.reconnects, previous.expiry = False, time.monotonic() + 2
            self.log_event("superseded", client=previous.id)
        self.primary = self.add_client(previous.export)
        yield from self.wait_until(lambda: previous not in self.clients, 3)

    def run_force(self):
        fenced_clients = self.fence_clients()
        yield from self.attach_disk(self.list_other_hosts(), "--force")
        for client in fenced_clients:
            client.expiry = time.monotonic() + 15
            self.remember_doubtful_ranges(client)

    def write_on_former_source(self, source, destination):
        """Submits writes that must fail, because `destination` has written."""
        first_index = len(self.requests)

        def has_destination_written():
            return any(
                request.client == destination.id and request.kind == "write" and not request.error
                for request in self.requests[first_index:]
            )

        yield from self.wait_until(has_destination_written, 2)
        if has_destination_written():
            self.log_event("migrated", client=source.id)
            source.is_active = source.is_write_only = True
            yield from self.wait_seconds(0.1)
            yield from self.drain_client(source)

    def run_migrate(self):
        source, host = self.primary, self.random.choice(self.list_other_hosts())
        start = time.monotonic()
        output = yield from self.run_command(
            "attach", "--host", host, "--migrate", "--json", attempts=2
        )
        if output:
            other = self.add_client(json.loads(output))
            other.is_active = self.random.random() < 0.3
            # The hosts take turns, but the destination writes only after the final switch. An even
            # count of turns aborts the migration.
            other.is_read_only = True
            for _ in range(self.random.choice([1, 1, 2, 3, 6])):
                yield from self.wait_seconds(self.random.uniform(0, 1.2))
                yield from self.drain_client(source)
                source, other = other, source
                source.is_active, self.primary = True, source
            if source.is_read_only:
                source.is_read_only = False
                yield from self.write_on_former_source(other, source)
            yield from self.wait_seconds(self.random.choice([0, 0.5]))
            self.remove_client(other)
            host = other.export["host"]
        self.remove_readers()
        accepted = ["not attached", "not to host"]
        if (
            yield from self.run_command(
                "detach", "--host", host, attempts=3, accepted_errors=accepted
            )
        ) is None:
            yield from self.run_command(
                "detach", "--host", host, "--force", accepted_errors=accepted
            )
        self.log_event("migration", start=start)

    def run_recover(self):
        yield from self.run_reattach(should_delete=True)

    def run_recreate(self):
        """Replaces the disk with an empty one of the same name, while its client keeps sending
        requests."""
        fenced_clients = self.fence_clients()
        yield from self.run_command("detach", "--force", accepted_errors=["not attached"])
        yield from self.run_command(
            "delete", "--purge", accepted_errors=["exist", "no disk", "not found"]
        )
        yield from self.create_disk()
        self.attachment, now = self.attachment + 1, time.monotonic()
        self.log_event(
            "erasure", id=next(self.identifiers), count=self.size, attachment=self.attachment
        )
        for client in fenced_clients:
            client.expiry = now + 15
        yield from self.attach_disk(self.hosts)

    def run_reattach(self, should_delete=False):
        if self.random.random() < 0.5:
            yield from self.drain_client(self.primary)
        self.remove_client(self.primary)
        self.remove_readers()
        if (
            yield from self.run_command("detach", attempts=3, accepted_errors=["not attached"])
        ) is None:
            yield from self.run_command("detach", "--force", accepted_errors=["not attached"])
        if should_delete:
            yield from self.run_command("delete", attempts=2)
            yield from self.wait_seconds(self.random.uniform(0, 2))
            yield from self.run_command(
                "recover", "--allow-overcommit", accepted_errors=["exist", "no deleted"]
            )
        yield from self.attach_disk(self.hosts)

    def run_resize(self):
        size = self.size + self.random.choice([1, 7, 129, 1000])
        yield from self.run_command("resize", "--size", size * 512)
        # The new range is used once a new NBD connection announces it.
        self.size = size
        self.regions[-1] = self.regions[-1][0], size - self.regions[-1][0]
        yield from self.run_reconnect()

    def run_policy(self):
        start = time.monotonic()
        limit = self.random.choice(self.style.get("limits", [0, 0, 3000]))
        bandwidth = self.random.choice([0, 2 << 20, 4 << 20]) if "limits" in self.style else 0
        yield from self.run_command(
            "set-policy",
            "--limit",
            limit,
            "--bandwidth",
            bandwidth,
            "--allow-overcommit",
            "--reservation",
            self.random.choice([0, 100, 200]),
            "--weight",
            self.random.choice([1, 100, 100, 10000]),
        )
        for _ in range(200):
            if (
                json.loads((yield from self.run_command("show", "--json")))["policy_state"]
                == "enforced"
            ):
                break
            yield from self.wait_seconds(0.5)
        self.log_event("policy", start=start, limit=limit, bandwidth=bandwidth)

    def verify_final_state(self):
        """Runs before each final read of the disk."""
        yield

    def run_script(self):
        self.announced_size = self.initial_size = self.size
        yield from self.create_disk()
        yield from self.attach_disk(self.hosts)
        while self.phase.value == 0:
            start, stall_timeout = time.monotonic(), self.random.choice([0.5, 2, 99, 99])
            is_stalled = (
                lambda: time.monotonic() - max(self.progress_time, start, self.idle_until)
                > stall_timeout
            )
            yield from self.wait_until(
                lambda: self.phase.value or is_stalled(), self.random.uniform(1, 14)
            )
            if self.phase.value == 0 and self.actions and not self.style.get("steady"):
                action = (
                    "force"
                    if is_stalled() and "force" in self.actions
                    else self.random.choice(self.actions)
                )
                self.log_event("action", action=action)
                yield from getattr(self, "run_" + action)()
            if self.random.random() < 0.15 and not self.style.get("steady"):
                self.idle_until = time.monotonic() + self.random.uniform(0, 3)
                self.read_only_until = time.monotonic() + self.random.uniform(0, 12)
        self.is_generating = False
        self.remove_readers()
        yield from self.wait_until(lambda: not self.primary.pending, 12)
        if (
            self.primary.pending and self.primary.protocol == "vhost"
        ):  # Its writes wait while the pool is full.
            self.remove_client(self.primary)
            self.primary = self.add_client(self.primary.export)
            self.primary.protocol = "nbd"
        for phase in itertools.count(
            2
        ):  # Each further phase reads all regions once. A negative one ends the run.
            yield from self.wait_until(lambda: not 0 <= self.phase.value < phase, 400)
            if self.phase.value != phase:
                return
            yield from self.verify_final_state()
            step = min(max(self.style["sizes"] + [128]), 1024)
            self.scripted_reads.extend(
                (sector, min(step, first + count - sector))
                for first, count in self.regions
                for sector in range(first, first + count, step)
            )

            def is_complete():
                return not self.scripted_reads and not self.primary.pending

            yield from self.wait_until(lambda: is_complete() or self.phase.value < 0, 100)
            self.log_event("verification", complete=is_complete())
            open(f"{self.directory}/{self.name}.verified{phase}", "w").close()

    # The I/O loop.

    def choose_request(self, client, now):
        rng, transport = self.random, client.transport
        size = (
            min(self.size, transport.size_sectors)
            if client.protocol == "nbd"
            else self.initial_size
        )
        if self.scripted_reads and client is self.primary:
            kind, (sector, count) = "read", self.scripted_reads.popleft()
        else:
            kind = rng.choices(KINDS, self.style["weights"])[0]
            if (
                "status" in kind
                and client.protocol != "nbd"
                or now < self.read_only_until
                and "status" not in kind
                and not client.expiry
                or client.is_read_only
                and "status" not in kind
            ):
                kind = "read"
            if client.is_write_only:
                kind = "write"
            first, length = rng.choice(self.regions)
            sector, count = first + rng.randrange(length), rng.randint(
                1, rng.choice(self.style["sizes"])
            )
            choice = rng.random()
            if kind == "flush":
                return kind, 0, 0
            if self.style.get("steady"):
                count = self.style["sizes"][0]
                sector -= sector % count
            elif choice < self.style.get("repeat_share", 0) and self.recent_ranges:
                sector, count = self.recent_ranges[-1]
            elif kind.startswith("long"):
                kind = "status" if kind == "long_status" else rng.choice(["trim", "zero"])
                count = rng.randint(1, min(size, transport.max_range_sectors))
                sector = max(0, sector - rng.choice([0, count, rng.randrange(count)]))
            elif kind == "read" and choice < 0.25 and self.doubtful_ranges:
                sector, count = rng.choice(self.doubtful_ranges)
            elif choice < (0.45 if kind == "read" else 0.12) and self.recent_ranges:
                sector = max(
                    0,
                    self.recent_ranges[
                        -rng.randint(1, min(len(self.recent_ranges), rng.choice([3, 64])))
                    ][0]
                    - rng.randrange(count),
                )
            elif choice > 0.8:
                alignment = rng.choice([8, 128])
                sector, count = sector - sector % alignment, count - count % alignment or count
            elif kind == "read" and choice > 0.6:
                count = max(count, 128)
        sector = min(sector, size - 1)
        return kind, sector, min(count, size - sector)

    def submit_requests(self, client, now):
        while len(client.pending) < self.style["depth"]:
            is_scripted = self.scripted_reads and client is self.primary
            if not is_scripted and (
                not self.is_generating or now < self.idle_until or now < client.next_request_time
            ):
                return
            kind, sector, count = self.choose_request(client, now)
            identifier = next(self.identifiers)
            data = encode_write(self.tag, identifier, sector, count) if kind == "write" else None
            flags = self.random.choice(
                {"write": [0, 0, 1], "zero": [0, 2], "status": [0, 0, 8]}.get(kind, [0])
            )
            client.pending[identifier] = kind, sector, count, time.monotonic(), self.generation
            client.transport.submit_request(identifier, kind, sector, count, data, flags)
            if kind in ("write", "trim", "zero"):
                self.recent_ranges.append((sector, count))
            if client.expiry:
                client.next_request_time = now + 0.02
                continue
            units = (count + 15) // 16 if kind in ("read", "write") else 1
            self.token_time = max(self.token_time, now - 0.05) + units / self.style["rate"]
            if self.token_time > now + self.style.get("burst_seconds", 0.04):
                client.next_request_time = min(self.token_time, now + 1)
                self.token_time = client.next_request_time

    def finish_request(self, client, identifier, error, result, now):
        kind, sector, count, start, generation = client.pending.pop(identifier)
        runs = []
        if not error and kind == "read":
            runs = decode_read(self.tag, sector, result)
        elif not error and kind == "status":
            position = sector
            for length, flags in result:
                if flags & 3:
                    runs.append((position, position + length // 512, 0))
                position += length // 512
        if error in (0, errno.ENOSPC) and not client.expiry:
            self.progress_time = now
        self.requests.append(
            Request(
                identifier,
                kind,
                sector,
                count,
                start,
                now,
                max(start, client.poll_time),
                error,
                runs,
                client.id,
                client.connection,
                client.attachment,
                self.generation if error == NO_REPLY else generation,
            )
        )

    def remember_doubtful_ranges(self, client):
        for kind, sector, count, _, _ in client.pending.values():
            if kind in ("write", "trim", "zero"):
                self.doubtful_ranges.append(
                    (sector + self.random.randrange(max(1, count - 127)), min(count, 128))
                )
        if self.random.random() < 0.4 and not self.style.get("steady") and client.pending:
            self.read_only_until = time.monotonic() + self.random.uniform(2, 15)

    def close_transport(self, client):
        self.remember_doubtful_ranges(client)
        if client.transport:
            client.transport.close()
        for identifier in list(client.pending):
            self.finish_request(client, identifier, NO_REPLY, None, time.monotonic())
        client.transport = None

    def remove_client(self, client):
        self.close_transport(client)
        self.clients.remove(client)
        self.log_event("removed", client=client.id, is_connected=not client.disconnect_time)
        if client.disconnect_time:
            self.log_event("disconnected", client=client.id, start=client.disconnect_time)

    def serve_client(self, client):
        now = time.monotonic()
        if client.expiry and (now > client.expiry or not client.is_open and not client.reconnects):
            return self.remove_client(client)
        if not client.is_open and now < client.retry_time:
            return
        failure = None
        try:
            if not client.is_open:
                client.retry_time = now + 0.1
                if client.protocol == "nbd":
                    client.transport = NbdTransport(client.export["nbd_uri"].split("socket=")[1])
                else:
                    client.transport = client.transport or VhostTransport(
                        self.style["depth"],
                        max(self.style["sizes"] + [128]) * 512,
                        self.random.choice([1, 2, 4]),
                    )
                    client.transport.open_socket(client.export["vhost_user_socket"])
                client.is_open, client.connection = True, next(self.identifiers)
            client.transport.process_events()
        except (OSError, ProtocolViolation) as error:
            failure = error
        if client.transport:
            end = time.monotonic()
            for completion in client.transport.completions:
                self.finish_request(client, *completion, end)
            client.transport.completions.clear()
        client.poll_time = now
        if failure:
            if isinstance(failure, ProtocolViolation):
                self.log_event("protocol_violation", client=client.id, message=str(failure))
            if client.protocol == "nbd" or isinstance(failure, ProtocolViolation):
                self.close_transport(client)
            if not client.disconnect_time:
                self.log_event("connection_lost", client=client.id, message=str(failure))
                client.disconnect_time = now
                self.generation += client is self.primary
            client.is_open = False
        elif client.transport.is_ready:
            if client.disconnect_time:
                self.log_event("disconnected", client=client.id, start=client.disconnect_time)
                client.disconnect_time = None
            if client.is_active:
                self.submit_requests(client, now)

    def record(self):
        try:
            for _ in self.run_script():
                readers, writers = [], []
                for client in list(self.clients):
                    self.serve_client(client)
                for client in self.clients:
                    if client.is_open:
                        descriptors = client.transport.get_descriptors()
                        readers += descriptors[0]
                        writers += descriptors[1]
                select.select(readers, writers, [], 0.02)
        finally:
            for client in list(self.clients):
                self.remove_client(client)
            with open(os.path.join(self.directory, self.name + ".record"), "wb") as file:
                pickle.dump(
                    dict(
                        name=self.name, style=self.style, requests=self.requests, events=self.events
                    ),
                    file,
                )
