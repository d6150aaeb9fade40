"""Drives one family of disks: a root, its snapshots, their clones, imports and rollbacks.

Unlike snapshot_recorder.py, it keeps the inherited contents under load. Clones get every action
and fault, are snapshotted in turn, and outlive their origins. A `Volume` is one lineage of
contents: a rollback starts a new one, and an attached snapshot or an export is a read-only one.
"""
import collections
import itertools
import json
import multiprocessing
import os
import pickle
import random
import select
import subprocess
import tempfile
import time
import traceback
import zlib

from ring_transport import RingTransport
from transports import NbdTransport, ProtocolViolation, VhostTransport, decode_read, encode_write

MIB = 2048  # sectors
NO_REPLY = -1
CHANGE_KINDS = ("write", "trim", "zero")
KINDS = ("read", "write", "trim", "zero", "status", "long_trim", "long_status")
SHARED_POLICY, SHARED_LIMIT = "shared", 700
NOT_FOUND = ["not exist", "no disk", "no snapshot", "not found", "no deleted"]
OLD_MANAGER_ERRORS = ["/v1/"]
RING_ACTIONS = {"stop_rings", "save_guest", "migrate_guest"}
# These actions continue during a metadata restore. The others could leave an orphan.
RESTORE_ACTIONS = RING_ACTIONS | {
    "scan",
    "backup",
    "reconnect",
    "resend",
    "suspend",
    "force",
    "migrate",
}
# A restore does not recover these changes under the names that the recorder knows.
UNRECOVERED_ACTIONS = {"rollback", "recover", "policy"}
# The values of `MetadataState.step`.
NO_BACKUP, BACKUP_RUNNING, BACKUP_TAKEN, RESTORE_RUNNING = range(4)
# span: sectors in use, from `origin`. rate: offered units/s of each volume. weights: for KINDS.
DEFAULT_STYLE = dict(
    origin=0,
    volume_count=3,
    snapshot_count=7,
    snapshot_pause=3,
    limits=[0],
    reserves_space=False,
    action_pause=9,
    scan_share=0.3,
    sizes=[1, 4, 16, 16, 16, 130, 300],
    depth=12,
    rate=500,
    weights=[45, 38, 6, 5, 3, 1, 1],
)
STYLES = {
    "small": dict(span=MIB // 2, sizes=[1, 2, 8, 24, 140], depth=24, snapshot_pause=1.5),
    "medium": dict(span=4 * MIB, origin=(1 << 23) - 2 * MIB),
    "cold": dict(span=8 * MIB, rate=450, weights=[70, 22, 2, 2, 3, 0.05, 1]),
    "trimmer": dict(span=3 * MIB, weights=[45, 28, 8, 8, 5, 4, 3], snapshot_pause=2),
    "tiny": dict(
        span=3 * MIB, sizes=[1, 1, 2], depth=48, rate=500, weights=[20, 62, 8, 5, 2, 0.02, 1]
    ),
    "large": dict(
        span=40 * MIB,
        sizes=[16, 300, 300, 2 * MIB] * 6 + [9 * MIB, 36 * MIB],
        depth=4,
        rate=900,
        volume_count=2,
        snapshot_count=2,
        snapshot_pause=10,
    ),
    # Over vhost-user, a request above 32 MiB runs as several parts.
    "huge": dict(
        span=80 * MIB,
        sizes=[16, 300, 16, 300, 70 * MIB],
        depth=5,
        rate=3000,
        volume_count=1,
        snapshot_count=2,
        snapshot_pause=10,
    ),
    "limited": dict(
        span=2 * MIB,
        rate=900,
        limits=[150, 300, "shared", "shared"],
        volume_count=2,
        sizes=[1, 16, 16, 130, 2 * MIB],
        snapshot_count=4,
    ),
    "reserved": dict(span=3 * MIB, reserves_space=True, volume_count=2, snapshot_count=4),
    "layered": dict(
        span=MIB, sizes=[1, 2, 8, 24, 140], snapshot_count=150, snapshot_pause=0.15, volume_count=2
    ),
    # Each write is soon read, and seldom overwritten before.
    "restless": dict(
        span=MIB,
        sizes=[1, 2, 8],
        rate=250,
        weights=[30, 45, 12, 10, 3, 0.05, 0.5],
        action_pause=2.5,
        scan_share=1,
        snapshot_pause=2,
        volume_count=3,
    ),
    # Frequent actions on a few sectors, so that they meet overlapping requests in flight.
    "guest": dict(
        span=MIB // 4,
        sizes=[1, 8, 8, 24, 140],
        depth=16,
        rate=300,
        action_pause=1.5,
        weights=[35, 55, 3, 3, 2, 0.2, 0.2],
        snapshot_pause=4,
    ),
    "limited_guest": dict(
        span=MIB // 2,
        sizes=[1, 8, 24, 140, 600],
        depth=16,
        rate=300,
        action_pause=2,
        limits=[100, 150, "shared"],
        snapshot_pause=4,
        weights=[35, 55, 3, 3, 2, 0.2, 0.2],
    ),
    # Its writes make a small store take checkpoints, merge index runs and compact.
    "fast": dict(
        span=4 * MIB,
        sizes=[1, 2, 8, 24],
        depth=48,
        rate=4000,
        snapshot_count=4,
        volume_count=2,
        weights=[25, 62, 7, 5, 1, 0.02, 0.1],
        snapshot_pause=1.5,
    ),
    "shared_guest": dict(
        span=2 * MIB,
        sizes=[16, 16, 140, 2 * MIB],
        rate=1500,
        action_pause=4,
        limits=["shared"],
        volume_count=2,
        snapshot_count=2,
    ),
    "filler": dict(
        span=300 * MIB,
        sizes=[128, 1024],
        depth=6,
        rate=2500,
        volume_count=1,
        snapshot_count=0,
        weights=[15, 80, 2, 2, 1, 0.15, 0.1],
        is_filler=True,
    ),
}


class MetadataState:
    """Shared by the fault injector, which sets `step`, and the families, which confirm it."""

    def __init__(self, family_names):
        self.step = multiprocessing.RawValue("i", NO_BACKUP)
        self.confirmed_steps = {
            name: multiprocessing.RawValue("i", NO_BACKUP) for name in family_names
        }

    def is_confirmed(self):
        return all(step.value == self.step.value for step in self.confirmed_steps.values())


class Volume:
    def __init__(self, key, name, base, size, generation):
        self.key, self.name, self.base, self.size = key, name, base, size
        self.generation, self.attachment, self.primary, self.readers = generation, 0, None, []
        self.scripted_reads, self.recent_ranges = collections.deque(), collections.deque(maxlen=48)
        self.is_locked, self.snapshot_command_count, self.reserves_space = True, 0, False
        self.read_only_until = self.idle_until = 0
        self.rate_factor = 1


class Client:
    def __init__(self, number, volume, export, protocol, queue_count):
        self.number, self.volume, self.export, self.protocol = number, volume, export, protocol
        self.queue_count, self.attachment, self.size = queue_count, volume.attachment, volume.size
        self.transport, self.is_open, self.connection, self.pending = None, False, 0, {}
        self.is_active, self.is_read_only, self.reconnects, self.expiry = True, False, True, None
        self.retry_time = self.poll_time = self.next_request_time = 0
        self.disconnect_time = time.monotonic()
        self.resends = self.is_paused = self.is_suspended = False


class FamilyRecorder:
    def __init__(self, name, style, seed, hosts, actions, directory, phase, metadata):
        self.metadata, self.administration_count, self.is_administration_allowed = metadata, 0, True
        self.name, self.style, self.hosts = name, DEFAULT_STYLE | STYLES[style], hosts
        self.actions, self.directory, self.phase = actions, directory, phase
        self.random, self.tag = random.Random(f"{seed}/{name}"), zlib.crc32(name.encode())
        self.identifiers = itertools.count(1)
        self.requests, self.events, self.clients, self.tasks = [], [], [], []
        self.volumes, self.snapshots = {}, {}
        self.origin, self.span = self.style["origin"], self.style["span"]

    def log_event(self, kind, **fields):
        self.events.append(dict(time=time.monotonic(), kind=kind, **fields))
        return self.events[-1]

    # Coroutines.

    def wait_until(self, predicate, timeout):
        deadline = time.monotonic() + timeout
        while not predicate() and time.monotonic() < deadline:
            yield

    def wait_seconds(self, seconds):
        yield from self.wait_until(lambda: self.phase.value, seconds)

    def run_program(self, *arguments, attempts=100, accepted_errors=(), program="flowdisk"):
        """Returns the standard output, or None if `attempts` is below 100 and all have failed."""
        for _ in range(attempts):
            start = time.monotonic()
            with tempfile.TemporaryFile("w+") as output_file:
                process = subprocess.Popen(
                    [program, *map(str, arguments)],
                    stdout=output_file,
                    stderr=subprocess.PIPE,
                    text=True,
                )
                yield from self.wait_until(lambda: process.poll() is not None, 150)
                process.kill()
                error = self.last_error = process.communicate()[1].strip()
                output_file.seek(0)
                output = output_file.read()
            self.log_event(
                "command",
                program=program,
                arguments=arguments,
                start=start,
                status=process.returncode,
                error=error,
            )
            if process.returncode == 0 or any(text in error for text in accepted_errors):
                return output
            if attempts > 1:
                yield from self.wait_until(lambda: False, 0.7)
        if attempts == 100:
            raise RuntimeError(f"{arguments} failed {attempts} times: {error}")

    def run_administration(self, task):
        """Runs `task` while no metadata backup or restore runs."""
        yield from self.wait_until(lambda: self.is_administration_allowed, 600)
        self.administration_count += 1
        try:
            yield from task
        finally:
            self.administration_count -= 1

    def list_snapshot_names(self):
        """Returns the names of the family's snapshots by their disk and id."""
        names = {}
        for disk in list(self.volumes):
            for item in json.loads(
                (yield from self.run_program("snapshot", "list", disk, "--json"))
            ):
                names[disk, item["id"]] = f"{disk}@{item['name']}"
        return names

    def rename_restored_snapshots(self, previous_names):
        """A snapshot that followed the backup returns as `recovered-ID`."""
        deadline = time.monotonic() + 60
        while True:
            names = yield from self.list_snapshot_names()
            if names.keys() >= previous_names.keys() or time.monotonic() > deadline:
                break
            yield from self.wait_until(lambda: False, 1)
        snapshots, self.snapshots = self.snapshots, {}
        for key, name in previous_names.items():
            if key not in names:
                self.log_event("missing_snapshot", name=name, id=key[1])
            elif name in snapshots:
                self.snapshots[names[key]] = snapshots[name] | dict(name=names[key])
        self.log_event("restore", snapshot_count=len(previous_names))

    def follow_metadata_steps(self):
        step, confirmed_step = self.metadata.step, self.metadata.confirmed_steps[self.name]
        while not self.phase.value:
            if (current_step := step.value) in (BACKUP_RUNNING, RESTORE_RUNNING):
                self.is_administration_allowed = False
                yield from self.wait_until(lambda: not self.administration_count, 600)
                names = yield from self.list_snapshot_names()
                confirmed_step.value = current_step
                yield from self.wait_until(lambda: step.value != current_step, 600)
                if current_step == RESTORE_RUNNING:
                    yield from self.rename_restored_snapshots(names)
                self.is_administration_allowed = True
            else:
                confirmed_step.value = current_step
            yield

    def add_volume(self, name, snapshot, role):
        size = snapshot["size"] if snapshot else self.origin + self.span - 64
        volume = Volume(
            next(self.identifiers),
            name,
            snapshot and snapshot["key"],
            size,
            snapshot["generation"] + 1 if snapshot else 0,
        )
        self.log_event("volume", volume=volume.key, name=name, base=volume.base, role=role)
        return volume

    def add_client(self, volume, export, protocol=None):
        protocols = ["nbd", "vhost", "vhost" if RING_ACTIONS & set(self.actions) else "nbd"]
        protocol = protocol or self.random.choice(protocols)
        queue_count = self.random.choice([1, 1, 3]) if protocol == "vhost" else 1
        client = Client(next(self.identifiers), volume, export, protocol, queue_count)
        client.resends = (
            protocol == "nbd" and "resend" in self.actions and self.random.random() < 0.7
        )
        self.clients.append(client)
        self.log_event(
            "client",
            client=client.number,
            volume=volume.key,
            host=export["host"],
            protocol=protocol,
            queue_count=queue_count,
            attachment=volume.attachment,
            path=export["nbd_uri"],
        )
        return client

    def attach_volume(self, volume, hosts, *options):
        for _ in range(80):
            output = yield from self.run_program(
                "disk",
                "attach",
                volume.name,
                "--host",
                self.random.choice(hosts),
                "--json",
                *options,
                attempts=1,
            )
            if output:
                volume.attachment += 1
                volume.primary = self.add_client(volume, json.loads(output))
                if self.random.random() < self.style["scan_share"]:
                    self.schedule_scan(volume)
                return
            options = ["--force"]
            yield from self.wait_until(lambda: False, 0.7)
        raise RuntimeError(f"disk attach {volume.name} failed 80 times: {self.last_error}")

    def detach_volume(self, volume):
        if self.random.random() < 0.4:
            yield from self.drain_client(volume.primary, 20)
        for client in [volume.primary, *volume.readers]:
            self.remove_client(client)
        volume.readers = []
        arguments, accepted = ("disk", "detach", volume.name), ["not attached"]
        if (yield from self.run_program(*arguments, attempts=2, accepted_errors=accepted)) is None:
            yield from self.run_program(*arguments, "--force", accepted_errors=accepted)

    def drain_client(self, client, timeout):
        client.is_active = False
        yield from self.wait_until(lambda: not client.pending, timeout)

    def schedule_scan(self, volume):
        if not volume.scripted_reads and (self.span < 20 * MIB or self.phase.value):
            step = 256 if self.span < 20 * MIB else 1024
            if self.style.get("is_filler"):
                step = 1024
            volume.scripted_reads.extend(
                (sector, min(step, volume.size - sector))
                for sector in range(self.origin, volume.size, step)
            )

    def choose_rates(self):
        limit = self.random.choice(self.style["limits"])
        if limit == "shared":
            return dict(limit=0, bandwidth=0, policy=SHARED_POLICY), ["--policy", SHARED_POLICY]
        bandwidth = self.random.choice([0, 0, 1 << 20]) if limit else 0
        return dict(limit=limit, bandwidth=bandwidth, policy=None), [
            "--limit",
            limit,
            "--bandwidth",
            bandwidth,
            "--reservation",
            self.random.choice([0, 0, 100]),
            "--allow-overcommit",
        ]

    def create_volume(self, snapshot, image_path=None):
        name = f"{self.name}-{next(self.identifiers)}"
        volume = self.add_volume(name, snapshot, "import" if image_path else "disk")
        rates, options = self.choose_rates()
        volume.reserves_space = self.style["reserves_space"]
        options += ["--reserve-space"] * volume.reserves_space
        if image_path:
            arguments = ["import", name, image_path, "--host", self.random.choice(self.hosts)]
            volume.generation = 0
        elif snapshot:
            arguments = ["create", name, "--from", snapshot["name"]]
        else:
            arguments = ["create", name, "--size", volume.size * 512]
        output = yield from self.run_program(
            "disk",
            *arguments,
            *options,
            attempts=1 if snapshot else 100,
            accepted_errors=[] if image_path else ["exists"],
        )
        if output is None:
            self.log_event("failed_creation", name=name)
            return
        self.log_event("policy", name=name, start=time.monotonic(), **rates)
        self.log_event("reserved_space", volume=volume.key, is_reserved=volume.reserves_space)
        volume.policy = rates["policy"]
        self.volumes[name] = volume
        yield from self.attach_volume(volume, self.hosts)
        volume.is_locked = False
        self.tasks.append(self.run_volume(name))

    def run_volume(self, name):
        while name in self.volumes and not self.phase.value:
            yield from self.wait_seconds(self.random.uniform(0.2, self.style["action_pause"]))
            volume = self.volumes[name]
            volume.rate_factor = self.random.choice([0.05, 0.3, 1, 1, 1, 3])
            if self.random.random() < 0.2:
                volume.read_only_until = time.monotonic() + self.random.uniform(0, 10)
                volume.idle_until = time.monotonic() + self.random.choice([0, 0, 3])
            if not self.phase.value:
                action = self.random.choice(self.actions)
                task = self.run_action(volume, action)
                yield from task if action in RESTORE_ACTIONS else self.run_administration(task)

    def run_action(self, volume, action):
        if action not in UNRECOVERED_ACTIONS or self.metadata.step.value == NO_BACKUP:
            self.log_event("action", action=action, volume=volume.key)
            yield from getattr(self, "run_" + action)(volume)

    def list_other_hosts(self, volume):
        return [host for host in self.hosts if host != volume.primary.export["host"]]

    def run_scan(self, volume):
        self.schedule_scan(volume)
        yield

    def run_backup(self, volume):
        if len(volume.readers) < 2:
            volume.readers.append(self.add_client(volume, volume.primary.export, "nbd"))
            volume.readers[-1].is_read_only = True
        yield

    def run_reconnect(self, volume):
        previous = volume.primary
        yield from self.wait_until(lambda: previous.pending, 1)
        if self.random.random() < 0.5 or previous.disconnect_time:
            self.remove_client(previous)
        else:
            previous.reconnects, previous.expiry = False, time.monotonic() + 1.5
            self.log_event("superseded", client=previous.number)
        volume.primary = self.add_client(volume, previous.export)
        yield from self.wait_until(lambda: previous not in self.clients, 3)

    def run_resend(self, volume):
        """Closes the writer's NBD connection with requests in flight, as after a timeout."""
        client = volume.primary
        yield from self.wait_until(lambda: client.pending, 1)
        if client.resends and not client.disconnect_time:
            self.handle_connection_loss(client, TimeoutError("closed by the client"))

    def run_suspend(self, volume):
        """Suspends a client like SIGSTOP: it neither reads replies nor stops its rings."""
        client = self.random.choice([volume.primary, volume.primary, *volume.readers])
        yield from self.run_backup(volume)
        yield from self.wait_until(lambda: client.pending, 1)
        start, client.is_suspended = time.monotonic(), True
        yield from self.wait_seconds(self.random.choice([0.5, 2, 4, 8]))
        client.is_suspended = False
        self.log_event("suspension", client=client.number, start=start)

    def run_force_detach(self, volume):
        """The clients keep sending requests during and after `disk detach --force`."""
        clients, volume.readers = [volume.primary, *volume.readers], []
        for client in clients:
            self.log_event("fenced", client=client.number)
        if (
            yield from self.run_program("disk", "detach", volume.name, "--force", attempts=1)
        ) is None:
            yield from self.run_program(
                "disk", "detach", volume.name, "--force", accepted_errors=["not attached"]
            )
        else:
            self.log_event("forced_detachment", client=clients[0].number)
        for client in clients:
            client.expiry = time.monotonic() + 6
        yield from self.wait_seconds(self.random.choice([0, 1, 3]))
        yield from self.attach_volume(volume, self.hosts)

    def run_detach_in_use(self, volume):
        """`disk detach` must be refused while the writer is connected."""
        client, start = volume.primary, time.monotonic()
        if client.disconnect_time or not client.transport.is_ready:
            return
        if (yield from self.run_program("disk", "detach", volume.name, attempts=1)) is not None:
            self.log_event("detachment_in_use", client=client.number, start=start)
            yield from self.run_reattach(volume)
        elif "may have" in self.last_error:
            yield from self.run_reattach(volume)

    def move_guest(self, client, export):
        """Stops the rings. They continue on the same connection if `export` is None, and otherwise
        like a saved guest on `export`. Returns whether the guest has moved."""
        if client.protocol != "vhost":
            return False
        yield from self.wait_until(lambda: client.pending, 1)
        if client.disconnect_time or not client.transport.is_ready:
            return False
        transport, start = client.transport, time.monotonic()
        connection_count, transport.should_run, client.is_paused = (
            transport.connection_count,
            False,
            True,
        )

        def is_connected():
            return client.is_open and transport.connection_count == connection_count

        yield from self.wait_until(lambda: transport.is_stopped or not is_connected(), 60)
        stop_time = time.monotonic()
        yield from self.wait_seconds(self.random.choice([0, 0, 0.1, 1]))
        # A guest whose connection has closed during its pause cannot be saved (VM-9).
        has_moved = export is not None and is_connected() and transport.is_stopped
        if has_moved:
            transport.load_saved_guest()
            client.export, client.is_open, client.retry_time = export, False, 0
        transport.should_run, client.is_paused = True, False
        self.log_event(
            "ring_stop",
            client=client.number,
            start=start,
            stop_time=stop_time,
            host=client.export["host"],
            has_moved=has_moved,
            pending_count=len(client.pending),
        )
        return has_moved

    def run_stop_rings(self, volume):
        yield from self.move_guest(volume.primary, None)

    def run_save_guest(self, volume):
        yield from self.move_guest(volume.primary, volume.primary.export)

    def run_migrate_guest(self, volume):
        """Moves the rings of a vhost-user guest, with the requests that have returned to them."""
        client, host = volume.primary, self.random.choice(self.list_other_hosts(volume))
        if client.protocol != "vhost":
            return
        migration = self.log_event("migration", volume=volume.key, end=float("inf"))
        output = yield from self.run_program(
            "disk", "attach", volume.name, "--host", host, "--migrate", "--json", attempts=2
        )
        source_host = client.export["host"]
        if output and (yield from self.move_guest(client, json.loads(output))):
            host = source_host
            yield from self.wait_seconds(self.random.choice([0, 0.3, 2]))
            while volume.readers:
                self.remove_client(volume.readers.pop())
        yield from self.end_migration(volume, host, migration)

    def run_force(self, volume):
        clients, volume.readers = [volume.primary, *volume.readers], []
        for client in clients:
            self.log_event("fenced", client=client.number)
        yield from self.attach_volume(volume, self.list_other_hosts(volume), "--force")
        for client in clients:
            client.expiry = time.monotonic() + 6

    def run_migrate(self, volume):
        """The source keeps its writes in flight in half of the completed migrations."""
        source, host = volume.primary, self.random.choice(self.list_other_hosts(volume))
        migration = self.log_event("migration", volume=volume.key, end=float("inf"))
        output = yield from self.run_program(
            "disk", "attach", volume.name, "--host", host, "--migrate", "--json", attempts=2
        )
        if output:
            destination = self.add_client(volume, json.loads(output))
            destination.is_read_only, destination.is_active = True, self.random.random() < 0.3
            yield from self.wait_seconds(self.random.uniform(0, 2))
            if self.random.random() < 0.8:
                if self.random.random() < 0.5:
                    yield from self.drain_client(source, 30)
                self.log_event("migrated", client=source.number)
                source.reconnects, volume.primary = False, destination
                destination.is_read_only, destination.is_active = False, True
                yield from self.wait_seconds(self.random.choice([0, 0.3, 1]))
                yield from self.drain_client(source, self.random.choice([0, 15]))
                self.remove_client(source)
                host = source.export["host"]
                while volume.readers:
                    self.remove_client(volume.readers.pop())
            else:
                self.remove_client(destination)
        yield from self.end_migration(volume, host, migration)

    def end_migration(self, volume, host, migration):
        arguments = "disk", "detach", volume.name, "--host", host
        accepted = ["not attached", "not to host"]
        if (yield from self.run_program(*arguments, attempts=2, accepted_errors=accepted)) is None:
            yield from self.run_program(*arguments, "--force", accepted_errors=accepted)
        migration["end"] = time.monotonic()

    def run_reattach(self, volume):
        yield from self.detach_volume(volume)
        yield from self.wait_seconds(self.random.choice([0, 0, 2]))  # Snapshots continue.
        yield from self.attach_volume(volume, self.hosts)

    def lock_volume(self, volume):
        """Keeps other tasks from the disk and its snapshots. Returns whether they have ended."""

        def is_unused():
            return not volume.snapshot_command_count and not any(
                snapshot["user_count"] for snapshot in self.list_snapshots(volume.name)
            )

        volume.is_locked = True
        yield from self.wait_until(is_unused, 20)
        volume.is_locked = is_unused()
        return volume.is_locked

    def list_snapshots(self, name):
        return [snapshot for snapshot in self.snapshots.values() if snapshot["disk"] == name]

    def run_rollback(self, volume):
        if not (yield from self.lock_volume(volume)):
            return
        candidates = [item for item in self.list_snapshots(volume.name) if item["generation"] < 55]
        if candidates:
            snapshot = self.random.choice(candidates)
            yield from self.detach_volume(volume)
            yield from self.run_program("snapshot", "rollback", snapshot["name"])
            previous, volume = volume, self.add_volume(volume.name, snapshot, "rollback")
            volume.policy, volume.reserves_space = previous.policy, previous.reserves_space
            self.log_event("reserved_space", volume=volume.key, is_reserved=volume.reserves_space)
            self.volumes[volume.name] = volume
            yield from self.attach_volume(volume, self.hosts)
        volume.is_locked = False

    def clear_fenced_hosts(self, volume):
        disk = json.loads((yield from self.run_program("disk", "show", volume.name, "--json")))
        for host in disk.get("fenced_hosts", []):
            yield from self.run_program("disk", "detach", volume.name, "--host", host, attempts=3)

    def run_recover(self, volume):
        if not (yield from self.lock_volume(volume)):
            return
        yield from self.detach_volume(volume)
        yield from self.clear_fenced_hosts(volume)
        yield from self.run_program("disk", "delete", volume.name, attempts=2)
        yield from self.wait_seconds(self.random.choice([0, 2]))
        yield from self.run_program(
            "disk",
            "recover",
            volume.name,
            "--allow-overcommit",
            accepted_errors=["exist", "no deleted"],
        )
        yield from self.attach_volume(volume, self.hosts)
        volume.is_locked = False

    def run_purge(self, volume):
        """Purges a disk with its snapshots, while their clones run."""
        if sum(not other.is_locked for other in self.volumes.values()) < 2:
            return
        if not (yield from self.lock_volume(volume)):
            return
        yield from self.detach_volume(volume)
        yield from self.clear_fenced_hosts(volume)
        for snapshot in self.list_snapshots(volume.name):
            del self.snapshots[snapshot["name"]]
        yield from self.run_program(
            "disk", "delete", volume.name, "--purge", attempts=20, accepted_errors=NOT_FOUND
        )
        del self.volumes[volume.name]

    def run_resize(self, volume):
        size = volume.size + self.random.choice([1, 7, 20])
        if size > self.origin + self.span or not (yield from self.lock_volume(volume)):
            return
        if (
            yield from self.run_program(
                "disk", "resize", volume.name, "--size", size * 512, attempts=20
            )
        ) is not None:
            volume.size = size
        volume.is_locked = False
        yield from self.run_reconnect(volume)

    def run_policy(self, volume):
        start, (rates, options) = time.monotonic(), self.choose_rates()
        if volume.policy and not rates["policy"]:
            options.append("--leave-policy")
        event = self.log_event("policy", name=volume.name, start=start, **rates)
        event["time"] = float("inf")
        yield from self.run_program("disk", "set-policy", volume.name, *options)
        volume.policy = rates["policy"]
        for _ in range(200):
            disk = json.loads((yield from self.run_program("disk", "show", volume.name, "--json")))
            if disk["policy_state"] == "enforced":
                event["time"] = time.monotonic()
                return
            yield from self.wait_until(lambda: False, 0.5)

    def create_snapshots(self):
        while not self.phase.value:
            yield from self.wait_seconds(self.random.expovariate(1 / self.style["snapshot_pause"]))
            yield from self.run_administration(self.create_snapshot_group())

    def create_snapshot_group(self):
        volumes = [volume for volume in self.volumes.values() if not volume.is_locked]
        if not volumes or len(self.snapshots) >= self.style["snapshot_count"]:
            return
        volumes = self.random.sample(volumes, self.random.choice([1, 1, len(volumes)]))
        group, snapshots = next(self.identifiers), []
        for volume in volumes:
            volume.snapshot_command_count += 1
            snapshots.append(
                dict(
                    key=next(self.identifiers),
                    name=f"{volume.name}@s{group}",
                    disk=volume.name,
                    volume=volume.key,
                    size=volume.size,
                    generation=volume.generation,
                    group=group,
                    start=time.monotonic(),
                    first_attachment=volume.attachment,
                    user_count=0,
                )
            )
        output = yield from self.run_program(
            "snapshot", "create", *(snapshot["name"] for snapshot in snapshots), attempts=1
        )
        message = self.last_error
        for volume, snapshot in zip(volumes, snapshots):
            exists = output is not None
            if not exists:
                listing = yield from self.run_program(
                    "snapshot", "list", volume.name, accepted_errors=OLD_MANAGER_ERRORS
                )
                exists = f"s{group} " in listing or f"s{group}\n" in listing
            snapshot.update(end=time.monotonic(), last_attachment=volume.attachment)
            self.log_event(
                "snapshot", exists=exists, has_failed=output is None, message=message, **snapshot
            )
            if exists:
                self.snapshots[snapshot["name"]] = snapshot
            volume.snapshot_command_count -= 1

    def read_snapshot(self, snapshot, other=None):
        """Reads all of `snapshot` on a random host, and its changes since `other`."""
        volume = self.add_volume(snapshot["name"], snapshot, "snapshot")
        target = [snapshot["name"], "--host", self.random.choice(self.hosts)]
        options = ["--since", other["name"].split("@")[1]] if other else []
        if "shared" in self.style["limits"] and self.random.random() < 0.5:
            options += ["--policy", SHARED_POLICY]
            volume.name += f"@{volume.key}"
            self.log_event(
                "policy",
                name=volume.name,
                start=time.monotonic(),
                limit=0,
                bandwidth=0,
                policy=SHARED_POLICY,
            )
            self.log_event("alias", volume=volume.key, name=volume.name)
        uri = (yield from self.run_program("snapshot", "attach", *target, *options)).strip()
        client = volume.primary = self.add_client(volume, dict(host=target[2], nbd_uri=uri), "nbd")
        client.is_read_only = True
        self.schedule_scan(volume)
        if other:
            output = yield from self.run_program(
                f"--map=qemu:dirty-bitmap:{options[1]}",
                "--json",
                uri,
                program="nbdinfo",
                attempts=1,
            )
            if output:
                self.log_event(
                    "bitmap",
                    snapshot=snapshot["key"],
                    since=other["key"],
                    dirty=[
                        (item["offset"] // 512, (item["offset"] + item["length"]) // 512)
                        for item in json.loads(output)
                        if item["type"] & 1
                    ],
                )
        yield from self.wait_until(lambda: not volume.scripted_reads, 90)
        yield from self.wait_seconds(self.random.choice([0, 0, 3]))
        yield from self.drain_client(client, 90)
        self.remove_client(client)
        accepted = ["not attached"]
        if (
            yield from self.run_program(
                "snapshot", "detach", *target, attempts=1, accepted_errors=accepted
            )
        ) is None:
            yield from self.run_program(
                "snapshot", "detach", *target, "--force", accepted_errors=accepted
            )

    def export_snapshots(self, snapshots):
        """Exports a chain, reads each file, and may import the last one as a new disk."""
        with tempfile.TemporaryDirectory(prefix="export-") as directory:
            options = []
            for snapshot in snapshots:
                path = f"{directory}/{snapshot['key']}.qcow2"
                target = ["--host", self.random.choice(self.hosts)]
                output = yield from self.run_program(
                    "snapshot", "export", snapshot["name"], path, *target, *options, attempts=1
                )
                if output is None or self.last_error:  # It may have stayed attached (SNAP-5).
                    yield from self.run_program(
                        "snapshot",
                        "detach",
                        snapshot["name"],
                        *target,
                        "--force",
                        accepted_errors=["not attached"],
                    )
                if output is None:
                    return
                yield from self.run_program(
                    "convert", "-O", "raw", path, path + ".raw", program="qemu-img"
                )
                count = snapshot["size"] - self.origin
                with open(path + ".raw", "rb") as file:
                    data = os.pread(file.fileno(), count * 512, self.origin * 512)
                self.log_event(
                    "image",
                    snapshot=snapshot["key"],
                    options=options,
                    runs=decode_read(self.tag, self.origin, data),
                )
                options = ["--backing", path]
            if len(self.volumes) < self.style["volume_count"] and self.random.random() < 0.4:
                yield from self.create_volume(snapshot, path)

    def use_snapshots(self):
        while not self.phase.value:
            yield from self.wait_seconds(self.random.uniform(0, 1.2))
            yield from self.run_administration(self.use_random_snapshot())

    def use_random_snapshot(self):
        candidates = [
            snapshot
            for snapshot in self.snapshots.values()
            if not (snapshot["user_count"] or self.volumes[snapshot["disk"]].is_locked)
        ]
        if not candidates:
            return
        snapshot = self.random.choice(candidates)
        others = [
            other
            for other in candidates
            if other["disk"] == snapshot["disk"] and other is not snapshot
        ]
        other = self.random.choice(others) if others and self.random.random() < 0.5 else None
        used = [other, snapshot] if other else [snapshot]
        for item in used:
            item["user_count"] += 1
        if len(self.volumes) < self.style["volume_count"] and self.random.random() < 0.6:
            yield from self.create_volume(snapshot if snapshot["generation"] < 55 else None)
        elif self.random.random() < 0.15 and self.span < 20 * MIB:
            yield from self.export_snapshots(used)
        else:
            yield from self.read_snapshot(snapshot, other)
        if self.random.random() < len(self.snapshots) / self.style["snapshot_count"] - 0.35:
            del self.snapshots[snapshot["name"]]
            self.volumes[snapshot["disk"]].snapshot_command_count += 1
            yield from self.run_program(
                "snapshot", "delete", snapshot["name"], accepted_errors=NOT_FOUND
            )
            self.volumes[snapshot["disk"]].snapshot_command_count -= 1
        for item in used:
            item["user_count"] -= 1

    def run_family(self):
        yield from self.create_volume(None)
        self.tasks.append(self.follow_metadata_steps())
        if self.style["snapshot_count"]:
            self.tasks += [self.create_snapshots(), self.use_snapshots(), self.use_snapshots()]
        yield from self.wait_until(lambda: self.phase.value and len(self.tasks) == 1, 4000)
        for volume in self.volumes.values():  # A vhost-user write waits while the pool is full.
            yield from self.wait_until(lambda: not volume.primary.pending, 15)
            if volume.primary.protocol == "vhost" and volume.primary in self.clients:
                self.remove_client(volume.primary)
                volume.primary = self.add_client(volume, volume.primary.export, "nbd")
        for phase in itertools.count(2):
            yield from self.wait_until(lambda: not 0 <= self.phase.value < phase, 600)
            if self.phase.value != phase:
                return
            for volume in self.volumes.values():
                self.schedule_scan(volume)
            for snapshot in self.snapshots.values():
                yield from self.read_snapshot(snapshot)

            def is_complete():
                return not any(
                    volume.scripted_reads or volume.primary.pending
                    for volume in self.volumes.values()
                )

            yield from self.wait_until(lambda: is_complete() or self.phase.value < 0, 100)
            self.log_event("verification", is_complete=is_complete())
            open(f"{self.directory}/{self.name}.verified{phase}", "w").close()

    # The I/O loop.

    def choose_request(self, client, now):
        rng, volume = self.random, client.volume
        size = min(client.size, client.transport.size_sectors)
        if (
            volume.scripted_reads
            and client is volume.primary
            and (self.phase.value or rng.random() < 0.6)
        ):
            sector, count = volume.scripted_reads.popleft()
            sector = min(sector, size - 1)
            return "read", sector, min(count, size - sector)
        kind = rng.choices(KINDS, self.style["weights"])[0]
        if (
            "status" in kind
            and client.protocol != "nbd"
            or "status" not in kind
            and (client.is_read_only or now < volume.read_only_until and not client.expiry)
        ):
            kind = "read"
        exponent = 1 if kind == "read" or self.style.get("is_filler") else rng.choice([1, 3, 6])
        sector = self.origin + int((size - self.origin) * rng.random() ** exponent)
        count, choice = rng.randint(1, rng.choice(self.style["sizes"])), rng.random()
        if kind.startswith("long"):
            kind = "status" if kind == "long_status" else rng.choice(["trim", "zero"])
            count = rng.randint(1, self.span // rng.choice([1, 4, 16]))
            if self.origin and choice < 0.2:
                extension = rng.randrange(client.transport.max_range_sectors // 8)
                sector, count = sector - extension, count + extension
        elif choice < 0.35 and volume.recent_ranges and not self.style.get("is_filler"):
            index = rng.randint(1, min(len(volume.recent_ranges), rng.choice([1, 4, 48])))
            sector, recent_count = volume.recent_ranges[-index]
            if choice < 0.15 and recent_count <= max(self.style["sizes"]):
                count = recent_count
            else:
                sector = max(self.origin, sector - rng.randrange(count))
        elif choice > 0.7:
            alignment = rng.choice([8, 128])
            sector, count = sector - sector % alignment, count - count % alignment or count
        if client.protocol == "nbd" and kind in ("read", "write"):
            count = min(count, 32 * MIB)
        sector = min(sector, size - 1)
        return kind, sector, min(count, size - sector)

    def submit_requests(self, client, now):
        volume = client.volume
        for _ in range(self.style["depth"] - len(client.pending)):
            is_scripted = volume.scripted_reads and client is volume.primary
            if self.phase.value and not is_scripted or now < volume.idle_until:
                return
            if now < client.next_request_time and not self.phase.value:
                return
            kind, sector, count = self.choose_request(client, now)
            if (
                kind in CHANGE_KINDS
                and (client.queue_count > 1 or client.resends)
                and any(
                    other["kind"] in CHANGE_KINDS
                    and other["sector"] < sector + count
                    and sector < other["sector"] + other["count"]
                    for other in client.pending.values()
                )
            ):
                continue  # Neither a guest's queues nor resends (VM-30) have a common order.
            identifier = next(self.identifiers)
            data = encode_write(self.tag, identifier, sector, count) if kind == "write" else None
            client.pending[identifier] = dict(
                id=identifier,
                kind=kind,
                sector=sector,
                count=count,
                client=client.number,
                connection=client.connection,
                start=time.monotonic(),
                is_scan=bool(is_scripted),
                is_resent=False,
            )
            client.transport.submit_request(identifier, kind, sector, count, data, 0)
            if kind in CHANGE_KINDS:
                volume.recent_ranges.append((max(sector, self.origin), count))
            units = (count + 15) // 16 if kind in ("read", "write") else 1
            rate = self.style["rate"] * (4 if is_scripted else volume.rate_factor)
            if client.expiry or client.is_read_only and not is_scripted:
                rate = min(rate, 100)
            client.next_request_time = min(
                max(client.next_request_time, now - 0.15) + units / rate, now + 1
            )
            if client.next_request_time > now:  # The next burst follows a pause.
                client.next_request_time += self.random.choice([0, 0.03, 0.1])

    def finish_request(self, client, identifier, error, result, is_settled=True):
        request, runs = client.pending.pop(identifier), []
        if not error and request["kind"] == "read":
            runs = decode_read(self.tag, request["sector"], result)
        elif not error and request["kind"] == "status":
            position = request["sector"]
            for length, flags in result:
                if flags & 3:
                    runs.append((position, position + length // 512, 0))
                position += length // 512
        elif error == NO_REPLY and request["is_scan"] and request["kind"] == "read":
            if request["sector"] >= self.origin and request["count"] <= 256:
                client.volume.scripted_reads.append((request["sector"], request["count"]))
        request.update(
            end=time.monotonic(),
            earliest_end=max(request["start"], client.poll_time),
            error=error,
            runs=runs,
            is_settled=is_settled and not request["is_resent"],
        )
        self.requests.append(request)

    def close_transport(self, client, is_settled):
        """`is_settled` means that the agent has ended, so no write can start any more."""
        if client.transport:
            client.transport.close()
        for identifier in list(client.pending):
            self.finish_request(client, identifier, NO_REPLY, None, is_settled)
        client.transport = None

    def remove_client(self, client):
        if client in self.clients:
            self.close_transport(client, is_settled=False)
            self.clients.remove(client)
            self.log_event("removed", client=client.number)
            if client.disconnect_time:
                self.log_event("disconnected", client=client.number, start=client.disconnect_time)

    def handle_connection_loss(self, client, failure):
        if isinstance(failure, ProtocolViolation):
            self.log_event("protocol_violation", client=client.number, message=str(failure))
            self.close_transport(client, is_settled=True)
        elif client.resends and client.reconnects:
            if client.transport:
                client.transport.close()
            client.transport = None
            for request in client.pending.values():
                request["is_resent"] = True
        elif client.protocol == "nbd":
            self.close_transport(client, is_settled=True)
        if not client.disconnect_time:
            self.log_event("connection_lost", client=client.number, message=str(failure))
            client.disconnect_time = time.monotonic()
        client.is_open = False

    def resend_requests(self, client):
        for request in self.random.sample(list(client.pending.values()), len(client.pending)):
            identifier, kind, sector, count = (
                request[key] for key in ("id", "kind", "sector", "count")
            )
            data = encode_write(self.tag, identifier, sector, count) if kind == "write" else None
            request["connection"] = client.connection
            client.transport.submit_request(identifier, kind, sector, count, data, 0)

    def serve_client(self, client):
        now, failure = time.monotonic(), None
        if client.expiry and now > client.expiry or not (client.is_open or client.reconnects):
            return self.remove_client(client)
        if client.is_suspended or not client.is_open and now < client.retry_time:
            return
        try:
            if not client.is_open:
                client.retry_time = now + 0.1
                if client.protocol == "nbd":
                    client.transport = NbdTransport(client.export["nbd_uri"].split("socket=")[1])
                    client.connection = next(self.identifiers)
                else:
                    transport_type = (
                        RingTransport if RING_ACTIONS & set(self.actions) else VhostTransport
                    )
                    client.transport = client.transport or transport_type(
                        self.style["depth"],
                        max(self.style["sizes"] + [1024]) * 512,
                        client.queue_count,
                    )
                    client.transport.open_socket(client.export["vhost_user_socket"])
                    client.connection = client.number
                client.is_open = True
            client.transport.process_events()
        except (OSError, ProtocolViolation) as error:
            failure = error
        if client.transport:
            for completion in client.transport.completions:
                self.finish_request(client, *completion)
            client.transport.completions.clear()
        if not client.is_paused:
            client.poll_time = now
        if failure:
            self.handle_connection_loss(client, failure)
        elif client.transport.is_ready:
            if client.disconnect_time:
                self.log_event("disconnected", client=client.number, start=client.disconnect_time)
                client.disconnect_time = None
                if client.resends:
                    self.resend_requests(client)
            if client.is_active:
                self.submit_requests(client, now)

    def record(self):
        main_task = self.run_family()
        self.tasks.append(main_task)
        try:
            while main_task in self.tasks:
                for task in list(self.tasks):
                    try:
                        next(task)
                    except StopIteration:
                        self.tasks.remove(task)
                    except Exception:
                        self.log_event("task_failure", message=traceback.format_exc())
                        self.tasks.remove(task)
                readers, writers = [], []
                for client in list(self.clients):
                    self.serve_client(client)
                for client in self.clients:
                    if client.is_open and not client.is_suspended:
                        descriptors = client.transport.get_descriptors()
                        readers += descriptors[0]
                        writers += descriptors[1]
                select.select(readers, writers, [], 0.02)
                time.sleep(0.001)  # Bounds the CPU time of the loop.
        finally:
            for client in list(self.clients):
                self.remove_client(client)
            with open(f"{self.directory}/{self.name}.record", "wb") as file:
                pickle.dump(
                    dict(
                        name=self.name, style=self.style, requests=self.requests, events=self.events
                    ),
                    file,
                )
