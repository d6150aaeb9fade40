#!/usr/bin/python3
"""Runs random operations on a disk with reserved space while a thin disk keeps the pool full.

After each operation the whole disk is overwritten and read, and every snapshot keeps its contents
at a rollback (S11, N5). Options: --seed N, --steps N. --control reserves no space, and must fail.
"""

import random
import time

import nbd
from local_pool import (
    MIB,
    LocalPool,
    connect_nbd,
    get_option,
    poll_requests,
    reconnect_nbd,
    run_script,
    start_write,
)

SECTOR_BYTES, CHUNK_BYTES, FILLER_BYTES, WRITE_TIMEOUT_SECONDS = 512, 256 << 10, 256 * MIB, 30
ACTION_WEIGHTS = dict(trim_disk=3, create_snapshot=4, delete_snapshot=3, roll_back_disk=3)
ACTION_WEIGHTS |= dict(grow_disk=1, recover_disk=1, restart_server=2, restart_pool=1)
ACTION_WEIGHTS |= dict(trim_without_manager=1, restore_metadata=1, scatter_sectors=2)


class Violation(Exception):
    pass


class Model:
    def __init__(self, pool: LocalPool, rng: random.Random, has_reservation: bool) -> None:
        self.pool, self.rng, self.step = pool, rng, 0
        pool.run("disk", "create", "vm", "--size", "8M", *["--reserve-space"] * has_reservation)
        self.contents = bytes(8 * MIB)
        self.snapshots: dict[str, bytes] = {}
        self.filler_uri = pool.create_attached_disk("filler", FILLER_BYTES)
        self.filler, self.filled_bytes = connect_nbd(self.filler_uri), 0
        self.attach_disk()

    def try_command(self, *arguments: object) -> bool:
        result = self.pool.run(*arguments, check=False)
        print(self.step, *arguments, result.stderr.strip(), flush=True)
        return bool(result.returncode == 0)

    def attach_disk(self) -> None:
        self.uri = self.pool.attach_disk("vm", self.rng.choice(["host-0", "host-1"]))
        self.handle = connect_nbd(self.uri)

    def detach_disk(self) -> None:
        self.handle.shutdown()
        self.pool.run("disk", "detach", "vm", "--force")

    def fill_pool(self) -> None:
        """Continues after a first ENOSPC, which only one full server may have caused."""
        refusal_count = 0
        while refusal_count < 10:
            try:
                self.filler.pwrite(bytes([1]) * CHUNK_BYTES, self.filled_bytes)
                self.filled_bytes += CHUNK_BYTES
            except nbd.Error as error:
                if error.errno != "ENOSPC":
                    raise
                refusal_count += 1
                time.sleep(0.1)

    def free_space(self) -> None:
        """Frees enough for some operations that need room, and too little for others."""
        byte_count = min(self.filled_bytes, self.rng.choice([1, 8, 12, 20]) * MIB)
        if byte_count:
            self.filled_bytes -= byte_count
            self.filler.trim(byte_count, self.filled_bytes)
        time.sleep(1)

    def check_disk(self) -> None:
        self.fill_pool()
        if self.handle.pread(len(self.contents), 0) != self.contents:
            raise Violation("the disk differs from its last acknowledged contents")
        self.contents = self.rng.randbytes(len(self.contents))
        for offset in range(0, len(self.contents), CHUNK_BYTES):
            self.write_range(self.contents[offset : offset + CHUNK_BYTES], offset)

    def write_range(self, data: bytes, offset: int) -> None:
        cookie = start_write(self.handle, data, offset)
        poll_requests(self.handle, WRITE_TIMEOUT_SECONDS)
        try:
            if not self.handle.aio_command_completed(cookie):
                raise Violation(f"the write at {offset} took over {WRITE_TIMEOUT_SECONDS} s")
        except nbd.Error as error:
            raise Violation(f"the write at {offset} got {error.errno}") from None

    def trim_disk(self) -> None:
        self.handle.trim(len(self.contents), 0)
        self.contents = bytes(len(self.contents))

    def create_snapshot(self) -> None:
        self.free_space()
        if self.try_command("snapshot", "create", f"vm@s{self.step}"):
            self.snapshots[f"vm@s{self.step}"] = self.contents

    def delete_snapshot(self) -> None:
        if self.snapshots:
            name = self.rng.choice(sorted(self.snapshots))
            if self.try_command("snapshot", "delete", name):
                del self.snapshots[name]

    def roll_back_disk(self) -> None:
        if self.snapshots:
            name = self.rng.choice(sorted(self.snapshots))
            self.detach_disk()
            if self.try_command("snapshot", "rollback", name):
                self.contents = self.snapshots[name]
            self.attach_disk()

    def grow_disk(self) -> None:
        self.free_space()
        self.detach_disk()
        if self.try_command("disk", "resize", "vm", "--size", len(self.contents) + 2 * MIB):
            self.contents += bytes(2 * MIB)
        self.attach_disk()

    def recover_disk(self) -> None:
        self.free_space()
        self.detach_disk()
        if self.try_command("disk", "delete", "vm"):
            self.pool.run("disk", "recover", "vm")
        self.attach_disk()

    def restart_server(self) -> None:
        server = self.rng.choice(self.pool.servers)
        self.trim_disk()
        self.pool.control(self.rng.choice(["kill", "wipe"]), server)
        time.sleep(self.rng.choice([0, 5]))
        self.check_disk()
        self.pool.control("start", server)
        self.pool.wait_until_ready(timeout=140)

    def scatter_sectors(self) -> None:
        """Each write or trim of one sector splits an extent."""
        self.fill_pool()
        contents = bytearray(self.contents)
        for offset in range(0, len(contents), 2 * SECTOR_BYTES):
            if self.rng.random() < 0.5:
                self.handle.trim(SECTOR_BYTES, offset)
                contents[offset : offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
            else:
                contents[offset : offset + SECTOR_BYTES] = data = self.rng.randbytes(SECTOR_BYTES)
                self.write_range(data, offset)
        self.contents = bytes(contents)

    def restart_pool(self) -> None:
        self.trim_disk()
        process_ids = self.pool.get_process_ids()
        self.pool.simulate_power_loss(process_ids)
        self.pool.control("start", *process_ids)
        self.handle, self.filler = reconnect_nbd(self.uri), reconnect_nbd(self.filler_uri)
        self.check_disk()
        self.pool.wait_until_ready(timeout=140)

    def trim_without_manager(self) -> None:
        self.pool.control("kill", "manager-0")
        self.trim_disk()
        self.check_disk()
        self.pool.control("start", "manager-0")
        self.pool.wait_until_ready()

    def restore_metadata(self) -> None:
        path = self.pool.root / "metadata.json"
        self.pool.run("metadata", "backup", path)
        self.trim_disk()
        self.pool.control("kill", "manager-0")
        self.pool.erase_etcd()
        self.fill_pool()
        self.pool.run("metadata", "restore", path)
        self.pool.control("start", "manager-0")
        self.fill_pool()
        self.pool.wait_until_ready()


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(
        "pool.group_count=48", servers=4, hosts=2, server_iops=0, server_size="64M"
    ) as pool:
        rng = random.Random(get_option("--seed", 1))
        model = Model(pool, rng, has_reservation=not is_control)
        action = "create_disk"
        try:
            model.check_disk()
            for model.step in range(get_option("--steps", 25)):
                (action,) = rng.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))
                print(model.step, action, flush=True)
                getattr(model, action)()
                model.check_disk()
        except Violation as violation:
            return True, f"step {model.step}, {action}: {violation}"
        return False, "every write succeeded, and every read was right"


run_script(main)
