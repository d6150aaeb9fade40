#!/usr/bin/python3
"""The snapshots of several disks of one host share an instant, while nodes fail (N1).

One client writes a counter to the disks in turn, each write after the previous reply. The snapshots
of one command must hold a prefix of those writes, which ends during the command.
Options: --seed N, --seconds N. --control fails no node.
"""

import random
import threading
import time

from local_pool import BLOCK_BYTES, STRIPE_BYTES, LocalPool, connect_nbd, get_option, run_script

DISK_NAMES, STRIPE_COUNT = ("a", "b", "c"), 8
POSITION_COUNT = len(DISK_NAMES) * STRIPE_COUNT


class CounterWriter(threading.Thread):
    def __init__(self, uris: list[str]) -> None:
        super().__init__(daemon=True)
        self.handles, self.acknowledged_count = list(map(connect_nbd, uris)), 0
        self.stop_event = threading.Event()

    def run(self) -> None:
        while not self.stop_event.is_set():
            value = self.acknowledged_count + 1
            stripe, disk = divmod(value % POSITION_COUNT, len(DISK_NAMES))
            data = value.to_bytes(8, "little") * (BLOCK_BYTES // 8)
            self.handles[disk].pwrite(data, stripe * STRIPE_BYTES)
            self.acknowledged_count = value


def fail_nodes(pool: LocalPool, rng: random.Random, stop_event: threading.Event) -> None:
    while not stop_event.wait(rng.uniform(0, 2)):
        node = rng.choice(["host-0", "host-0", "manager-0", "manager-1", rng.choice(pool.servers)])
        verb, inverse = rng.choice([("kill", "start"), ("kill", "start"), ("pause", "resume")])
        pool.control(verb, node)
        time.sleep(rng.choice([0, 0.3, 2]))
        pool.control(inverse, node)


def read_counters(pool: LocalPool, name: str) -> list[int]:
    values = []
    for disk in DISK_NAMES:
        uri = pool.run("snapshot", "attach", f"{disk}@{name}", "--host", "host-1").stdout.strip()
        handle = connect_nbd(uri)
        for stripe in range(STRIPE_COUNT):
            values.append(int.from_bytes(handle.pread(8 * 64, stripe * STRIPE_BYTES)[:8], "little"))
        handle.shutdown()
    return sorted(values)


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=0, hosts=2, managers=2, server_size="1G") as pool:
        writer = CounterWriter([pool.create_attached_disk(name, "1M") for name in DISK_NAMES])
        writer.start()
        time.sleep(1)
        rng, stop_event = random.Random(get_option("--seed", 1)), threading.Event()
        injector = threading.Thread(target=fail_nodes, args=(pool, rng, stop_event), daemon=True)
        if not is_control:
            injector.start()
        bounds, failure_count = {}, 0
        deadline = time.monotonic() + get_option("--seconds", 30)
        while time.monotonic() < deadline and writer.is_alive():
            name, lowest = f"s{len(bounds) + failure_count}", writer.acknowledged_count
            snapshots = [f"{disk}@{name}" for disk in DISK_NAMES]
            if pool.run("snapshot", "create", *snapshots, check=False).returncode == 0:
                bounds[name] = lowest, writer.acknowledged_count + 1
            else:
                failure_count += 1
        stop_event.set()
        if not is_control:
            injector.join()
        if not writer.is_alive():
            return True, "expected no failed write"
        writer.stop_event.set()
        writer.join()
        pool.wait_until_ready(150)
        for name, (lowest, highest) in bounds.items():
            values = read_counters(pool, name)
            expected = list(range(values[-1] - POSITION_COUNT + 1, values[-1] + 1))
            if values != expected or not lowest <= values[-1] <= highest:
                return True, f"{name}: expected a prefix up to {lowest}..{highest}, got {values}"
        return False, f"{len(bounds)} commands share an instant, and {failure_count} failed"


run_script(main)
