#!/usr/bin/python3
"""Runs random operations on snapshots, clones and metadata backups, and compares every disk,
snapshot and dirty bitmap with a model (N1, N3, N5, N6, O27).

Options: --seed N, --steps N. --control restores no metadata and fails no server.
"""

import dataclasses
import json
import random
import time
from typing import Any, Optional

import nbd
from local_pool import MIB, LocalPool, connect_nbd, get_option, poll_until, run_script

DISK_BYTES, SECTOR_BYTES, MAX_DISK_COUNT, MAX_METADATA_BYTES = MIB, 512, 5, 64 << 10
ACTION_WEIGHTS = dict(create_disk=1, create_snapshot=8, delete_snapshot=4, create_clone=4)
ACTION_WEIGHTS |= dict(roll_back_disk=3, purge_disk=2, purge_leftovers=2, back_up_metadata=2)
FAULT_WEIGHTS = dict(restore_metadata=2, restart_server=1)


class Violation(Exception):
    pass


@dataclasses.dataclass
class Disk:
    name: str
    contents: bytearray
    handle: nbd.NBD


def list_different_sectors(left: bytes, right: bytes) -> list[int]:
    return [
        offset // SECTOR_BYTES
        for offset in range(0, DISK_BYTES, SECTOR_BYTES)
        if left[offset : offset + SECTOR_BYTES] != right[offset : offset + SECTOR_BYTES]
    ]


def compare_contents(description: str, handle: nbd.NBD, expected: bytes) -> None:
    if sectors := list_different_sectors(handle.pread(DISK_BYTES, 0), expected):
        raise Violation(f"{description} differs in {len(sectors)} sectors from {sectors[0]} on")


class Model:
    def __init__(self, pool: LocalPool, rng: random.Random) -> None:
        self.pool, self.rng, self.step = pool, rng, 0
        self.disks: list[Disk] = []  # All are attached.
        self.snapshot_contents: dict[str, bytes] = {}  # by id, also of deleted snapshots
        self.required_ids: set[str] = set()

    def try_command(self, *arguments: Any) -> Optional[str]:
        result = self.pool.run(*arguments, check=False)
        print(self.step, *arguments, result.stderr.strip(), flush=True)
        return None if result.returncode else result.stdout.strip()

    def list_snapshots(self) -> list[dict]:
        return self.pool.get_json("snapshot", "list")

    def choose_snapshot(self) -> Optional[dict]:
        return self.rng.choice(self.list_snapshots() or [None])

    def add_disk(self, name: str, contents: bytes) -> None:
        uri = self.pool.attach_disk(name, self.rng.choice(["host-0", "host-1"]))
        self.disks.append(Disk(name, bytearray(contents), connect_nbd(uri)))

    def detach_disk(self, disk: Disk) -> None:
        self.disks.remove(disk)
        disk.handle.shutdown()
        self.pool.run("disk", "detach", disk.name, "--force")

    def change_disks(self) -> None:
        for disk in self.rng.choices(self.disks, k=3 * bool(self.disks)):
            offset = self.rng.randrange(0, DISK_BYTES, SECTOR_BYTES)
            length = min(DISK_BYTES - offset, SECTOR_BYTES * self.rng.choice([1, 9, 150, 700]))
            if self.rng.random() < 0.3:
                data = bytes(length)
                disk.handle.trim(length, offset)
            else:
                data = self.rng.randbytes(length)
                disk.handle.pwrite(data, offset)
            disk.contents[offset : offset + length] = data

    def create_disk(self) -> None:
        if len(self.disks) < MAX_DISK_COUNT:
            if self.try_command("disk", "create", f"d{self.step}", "--size", "1M") is not None:
                self.add_disk(f"d{self.step}", bytes(DISK_BYTES))

    def create_snapshot(self) -> None:
        disks = self.rng.sample(self.disks, min(len(self.disks), self.rng.randint(1, 2)))
        contents = {f"{disk.name}@s{self.step}": bytes(disk.contents) for disk in disks}
        if self.try_command("snapshot", "create", *contents) is not None:
            for snapshot in self.list_snapshots():
                if snapshot["snapshot"] in contents:
                    if snapshot["id"] in self.snapshot_contents:
                        raise Violation(f"{snapshot} has the id of an earlier snapshot")
                    self.snapshot_contents[snapshot["id"]] = contents[snapshot["snapshot"]]
                    self.required_ids.add(snapshot["id"])

    def delete_snapshot(self) -> None:
        if snapshot := self.choose_snapshot():
            if self.try_command("snapshot", "delete", snapshot["snapshot"]) is not None:
                self.required_ids.discard(snapshot["id"])

    def create_clone(self) -> None:
        if len(self.disks) < MAX_DISK_COUNT and (snapshot := self.choose_snapshot()):
            name = f"c{self.step}"
            if self.try_command("disk", "create", name, "--from", snapshot["snapshot"]) is not None:
                self.add_disk(name, self.snapshot_contents[snapshot["id"]])

    def roll_back_disk(self) -> None:
        snapshot = self.choose_snapshot()
        for disk in [disk for disk in self.disks if snapshot and disk.name == snapshot["disk"]]:
            self.detach_disk(disk)
            is_refused = self.try_command("snapshot", "rollback", snapshot["snapshot"]) is None
            self.add_disk(
                disk.name, disk.contents if is_refused else self.snapshot_contents[snapshot["id"]]
            )

    def purge_named_disk(self, name: str) -> None:
        ids = {snapshot["id"] for snapshot in self.list_snapshots() if snapshot["disk"] == name}
        if self.try_command("disk", "delete", name, "--purge") is not None:
            self.required_ids -= ids

    def purge_disk(self) -> None:
        disk = self.rng.choice(self.disks)
        self.detach_disk(disk)
        self.purge_named_disk(disk.name)

    def purge_leftovers(self) -> None:
        """Deletes the disks and orphans that only a restore has listed."""
        names = {disk.name for disk in self.disks}
        for disk in self.pool.get_json("disk", "list"):
            if disk["name"] not in names:
                self.try_command("disk", "detach", disk["name"], "--force")
                self.purge_named_disk(disk["name"])
        for orphan in self.pool.get_json("orphan", "list"):
            self.try_command("orphan", "delete", orphan["id"])

    def back_up_metadata(self) -> None:
        self.try_command("metadata", "backup", self.pool.root / "backup")

    def restore_metadata(self) -> None:
        time.sleep(2)  # The servers store a revocation within a second.
        self.pool.control("kill", "manager-0")
        self.pool.erase_etcd()
        self.pool.run("metadata", "restore", self.pool.root / "backup")
        self.pool.control("start", "manager-0")
        print(self.step, "metadata restore", flush=True)
        self.pool.wait_until_ready()
        poll_until(self.recover_missing_snapshots, 15)
        self.verify_snapshots(self.list_snapshots())

    def recover_missing_snapshots(self) -> bool:
        """What a rollback has replaced is an orphan if the backup does not have it. Returns whether
        all snapshots are listed."""
        disk_ids = {snapshot_id.partition("-")[0] for snapshot_id in self.list_missing_ids()}
        for orphan in self.pool.get_json("orphan", "list"):
            if orphan["id"] in disk_ids:
                name = f"orphan{self.step}-{orphan['id']}"
                self.try_command("orphan", "recover", orphan["id"], name, "--size", "1M")
        return not self.list_missing_ids()

    def restart_server(self) -> None:
        server, verb = self.rng.choice(self.pool.servers), self.rng.choice(["kill", "wipe"])
        self.try_command("cluster", verb, server, "--dir", self.pool.directory)
        self.change_disks()
        self.delete_snapshot()
        self.create_snapshot()
        self.pool.control("start", server)
        self.pool.wait_until_ready(150)

    def list_missing_ids(self) -> set[str]:
        return self.required_ids - {snapshot["id"] for snapshot in self.list_snapshots()}

    def verify_snapshot(self, snapshot: dict) -> None:
        if (expected := self.snapshot_contents.get(snapshot["id"])) is None:
            raise Violation(f"nobody has created {snapshot}")
        bases = [other for other in self.list_snapshots() if other["disk"] == snapshot["disk"]]
        base = self.rng.choice(bases)
        target = [snapshot["snapshot"], "--host", self.rng.choice(["host-0", "host-1"])]
        options = [] if base["id"] == snapshot["id"] else ["--since", base["name"]]
        handle = nbd.NBD()
        handle.add_meta_context(f"qemu:dirty-bitmap:{base['name']}")
        handle.connect_uri(self.pool.run("snapshot", "attach", *target, *options).stdout.strip())
        compare_contents(snapshot["snapshot"], handle, expected)
        is_dirty: list[int] = []

        def add_extents(_context: str, _offset: int, entries: list[int], _error: Any) -> None:
            for length, flags in zip(entries[::2], entries[1::2]):
                is_dirty.extend([flags & 1] * (length // SECTOR_BYTES))

        while options and (offset := len(is_dirty) * SECTOR_BYTES) < DISK_BYTES:
            handle.block_status(DISK_BYTES - offset, offset, add_extents)
        for sector in list_different_sectors(expected, self.snapshot_contents[base["id"]]):
            if not is_dirty[sector]:
                raise Violation(f"the bitmap of {target} {options} lacks sector {sector}")
        handle.shutdown()
        self.pool.run("snapshot", "detach", *target, "--force")

    def verify_snapshots(self, snapshots: list[dict]) -> None:
        if missing_ids := self.list_missing_ids():
            raise Violation(f"the snapshots {missing_ids} are not in {self.list_snapshots()}")
        for snapshot in snapshots:
            self.verify_snapshot(snapshot)

    def run_step(self, weights: dict[str, int]) -> None:
        self.step += 1
        [action] = self.rng.choices(list(weights), list(weights.values()))
        getattr(self, action if self.disks else "create_disk")()
        self.change_disks()
        for disk in self.disks:
            compare_contents(disk.name, disk.handle, disk.contents)
        self.verify_snapshots(list(filter(None, [self.choose_snapshot()])))

    def verify_final_state(self) -> None:
        time.sleep(5)  # The servers collect deleted layers in the background.
        self.verify_snapshots(self.list_snapshots())
        while self.disks:
            compare_contents(self.disks[0].name, self.disks[0].handle, self.disks[0].contents)
            self.detach_disk(self.disks[0])

        def is_space_free() -> bool:
            self.purge_leftovers()
            servers = self.pool.get_json("server", "list")
            return all(server["used_bytes"] < MAX_METADATA_BYTES for server in servers)

        if not poll_until(is_space_free, 45):
            raise Violation(f"space is not freed: {json.dumps(self.pool.get_status())}")


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool("pool.group_count=12", server_iops=0, hosts=2, server_size="256M") as pool:
        model = Model(pool, random.Random(get_option("--seed", 1)))
        model.back_up_metadata()
        try:
            for _ in range(get_option("--steps", 100)):
                model.run_step(ACTION_WEIGHTS | ({} if is_control else FAULT_WEIGHTS))
            model.verify_final_state()
        except Violation as violation:
            return True, f"step {model.step}: {violation}"
        return False, f"all disks and {len(model.snapshot_contents)} snapshots equal the model"


run_script(main)
