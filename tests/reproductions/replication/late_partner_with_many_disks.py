#!/usr/bin/python3
"""P2, D1: a late partner's writes in doubt change no sector that a client has observed.

In each round, the servers lose power with writes and trims in flight on several disks. One server
starts late. Before and during its return, each disk gets random reads, writes, trims, snapshots,
takeovers and reattachments, and the hosts restart. Each block must have its acknowledged data or
that of a request in flight, and must not change after a read or a snapshot. --control lets all
servers start at once. --mixed runs some nodes with FLOWDISK_278259CF, and --released all of them.
--servers must be at least 3, because a write needs two servers.
"""

import collections
import concurrent.futures
import os
import random
import signal
import sys
import time

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    create_block,
    get_option,
    poll_requests,
    read_labels,
    reconnect_nbd,
    run_script,
    start_write,
)

OFFSETS = [index // 4 * 16 * BLOCK_BYTES + index % 4 * BLOCK_BYTES for index in range(96)]
HOSTS = ("host-0", "host-1")
QUEUE_DEPTH = 24
COUNTS = collections.Counter()


class Disk:
    """A disk's client, and the labels that each of its blocks may have."""

    def __init__(self, pool, name, seed):
        self.pool, self.name, self.host = pool, name, HOSTS[0]
        self.generator = random.Random(seed)
        self.uri = pool.create_attached_disk(name, "2M")
        self.handle = reconnect_nbd(self.uri)
        self.allowed_labels = {offset: {"zeros"} for offset in OFFSETS}
        self.history = collections.defaultdict(list)
        self.pending, self.write_count, self.actions, self.snapshots = {}, 0, [], []

    def start_requests(self, queue_depth):
        while len(self.pending) < queue_depth:
            if (offset := self.generator.choice(OFFSETS)) in self.pending:
                continue
            self.write_count += 1
            if self.generator.random() < 0.25:
                label, cookie = "zeros", self.handle.aio_trim(BLOCK_BYTES, offset)
            else:
                label = f"{self.name}-{self.write_count}"
                cookie = start_write(self.handle, create_block(label), offset)
            self.allowed_labels[offset].add(label)
            self.history[offset].append(f"sent {label}")
            self.pending[offset] = cookie, label
            COUNTS["writes"] += 1

    def collect_replies(self):
        for _ in range(2 * QUEUE_DEPTH):
            if not self.handle.aio_in_flight() or not self.handle.poll(0):
                break
        for offset, (cookie, label) in list(self.pending.items()):
            if self.handle.aio_command_completed(cookie):
                self.allowed_labels[offset] = {label}
                self.history[offset].append("acknowledged")
                del self.pending[offset]

    def finish_requests(self):
        poll_requests(self.handle, 40)
        self.collect_replies()
        if self.pending:
            raise TimeoutError(f"{len(self.pending)} writes of {self.name} take more than 40 s")

    def verify_blocks(self, offsets, handle=None, allowed_labels=None):
        allowed_labels = allowed_labels or self.allowed_labels
        for offset, label in zip(offsets, read_labels(handle or self.handle, offsets, 30)):
            COUNTS["reads"] += 1
            if label not in allowed_labels[offset]:
                COUNTS["failures"] += 1
                print(
                    f"{self.name} at {offset}: expected {allowed_labels[offset]}, got {label};",
                    f"clone: {handle is not None}, {self.actions}, {self.history[offset][-8:]}",
                    flush=True,
                )
            self.history[offset].append(f"read {label}")
            # A snapshot shares this set with the disk until the block's next write.
            allowed_labels[offset].clear()
            allowed_labels[offset].add(label)

    def write_blocks(self):
        for offset in self.generator.sample(OFFSETS, 12):
            self.allowed_labels[offset] = set(self.allowed_labels[offset])
            self.write_count += 1
            label = self.generator.choice(["zeros", f"{self.name}-{self.write_count}"])
            if label == "zeros":
                self.pending[offset] = self.handle.aio_trim(BLOCK_BYTES, offset), label
            else:
                self.pending[offset] = start_write(self.handle, create_block(label), offset), label
            self.history[offset].append(f"sent {label}")
            COUNTS["writes"] += 1
        self.finish_requests()

    def run_action(self, action):
        self.actions.append(action)
        COUNTS[action] += 1
        other_host = HOSTS[self.host == HOSTS[0]]
        if action == "read":
            self.verify_blocks(self.generator.sample(OFFSETS, 24))
        elif action == "write":
            self.write_blocks()
        elif action == "large trim":
            start = self.generator.choice(OFFSETS[:64])
            self.handle.trim(64 * BLOCK_BYTES, start)
            for offset in OFFSETS:
                if start <= offset < start + 64 * BLOCK_BYTES:
                    self.allowed_labels[offset] = {"zeros"}
                    self.history[offset].append("large trim")
        elif action == "snapshot":
            name = f"{self.name}@s{COUNTS['snapshot']}-{len(self.actions)}"
            if self.pool.run("snapshot", "create", name, check=False).returncode == 0:
                self.snapshots.append((name, dict(self.allowed_labels)))
        elif action == "takeover":
            self.host = other_host
            self.uri = self.pool.attach_disk(self.name, other_host, "--force")
            self.reconnect()
        elif action == "reattach":
            self.handle.shutdown()
            self.pool.run("disk", "detach", self.name)
            self.uri = self.pool.attach_disk(self.name, self.host)
            self.reconnect()

    def run_actions(self, action_count, delay=0):
        weights = {"read": 6, "write": 6, "none": 4, "large trim": 1, "snapshot": 1}
        weights |= {"takeover": 1, "reattach": 1}
        for action in self.generator.choices(list(weights), weights.values(), k=action_count):
            time.sleep(self.generator.uniform(0, delay))
            self.run_action(action)

    def reconnect(self):
        self.handle, self.pending = reconnect_nbd(self.uri), {}

    def verify_snapshots(self):
        for name, allowed_labels in self.snapshots:
            clone = f"{self.name}-clone"
            self.pool.run("disk", "create", clone, "--from", name)
            handle = reconnect_nbd(self.pool.attach_disk(clone))
            self.verify_blocks(OFFSETS, handle, allowed_labels)
            handle.shutdown()
            self.pool.run("disk", "detach", clone)
            self.pool.run("disk", "delete", clone, "--purge")
            self.pool.run("snapshot", "delete", name)
        self.snapshots = []


def run_load(disks, seconds, queue_depth=QUEUE_DEPTH):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for disk in disks:
            disk.collect_replies()
            disk.start_requests(queue_depth)
        time.sleep(0.002)


def run_on_disks(disks, function):
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(function, disks))


def start_nodes(pool, generator, names):
    program = pool.program
    for name in names if "--mixed" in sys.argv else []:
        pool.program = generator.choice([program, program, os.environ["FLOWDISK_278259CF"]])
        pool.control("start", name)
    pool.program = program
    if "--mixed" not in sys.argv:
        pool.control("start", *names)


def select_nodes(pool, *prefixes):
    return {name: pid for name, pid in pool.get_process_ids().items() if name.startswith(prefixes)}


def run_round(pool, disks, generator, is_control):
    late_server = generator.choice(pool.servers)
    others = [name for name in pool.servers if name != late_server]
    mode = generator.choice(["plain", "others first", "late first", "evicted", "servers only"])
    mode = get_option("--mode", mode)
    process_ids = select_nodes(pool, "host", "server")
    run_load(disks, generator.uniform(0.3, 1))
    if mode == "others first":
        for name in others:
            os.kill(process_ids[name], signal.SIGSTOP)
        run_load(disks, 0.05, 2 * QUEUE_DEPTH)
    elif mode == "late first":
        os.kill(process_ids[late_server], signal.SIGSTOP)
        run_load(disks, 0.05, 2 * QUEUE_DEPTH)
    elif mode == "evicted":
        os.kill(process_ids[late_server], signal.SIGSTOP)
        run_load(disks, generator.uniform(1, 3), 4)
    if mode == "servers only":
        pool.crash_nodes(select_nodes(pool, "server"))
        start_nodes(pool, generator, pool.servers if is_control else others)
    else:
        pool.simulate_power_loss(process_ids)
        start_nodes(pool, generator, [*(pool.servers if is_control else others), *HOSTS])
        run_on_disks(disks, Disk.reconnect)
    time.sleep(5)
    is_available = pool.get_status()["unavailable_groups"] == 0
    if is_available:
        if mode == "servers only":
            run_on_disks(disks, Disk.finish_requests)
        run_on_disks(disks, lambda disk: disk.run_actions(get_option("--actions", 2)))
        if mode == "servers only" or generator.random() < 0.2:
            run_on_disks(disks, Disk.write_blocks)
            pool.simulate_power_loss(select_nodes(pool, "host"))
            start_nodes(pool, generator, HOSTS)
            run_on_disks(disks, Disk.reconnect)
            time.sleep(2)
            COUNTS["host restarts"] += 1
        if generator.random() < 0.25:
            pool.control("kill", name := generator.choice(others))
            start_nodes(pool, generator, [name])
            time.sleep(2)
            COUNTS["server restarts"] += 1
    start_time = time.monotonic()
    if not is_control:
        start_nodes(pool, generator, [late_server])
    run_on_disks(disks, Disk.finish_requests)
    run_on_disks(disks, lambda disk: disk.run_actions(4, 0.4))
    pool.wait_for_rebuild(len(pool.servers), 90)
    duration = time.monotonic() - start_time
    for _ in range(2):
        run_on_disks(disks, lambda disk: disk.verify_blocks(OFFSETS))
    run_on_disks(disks, Disk.verify_snapshots)
    COUNTS["rewrites"] = sum(pool.read_log(host).count("only a returning") for host in HOSTS)
    COUNTS["power losses"] += 1
    print(f"{mode}, available: {is_available}, {duration:.1f} s, {dict(COUNTS)}", flush=True)
    for disk in disks:
        disk.actions = []


def main(is_control):
    generator = random.Random(get_option("--seed", 1))
    program = os.environ["FLOWDISK_278259CF"] if "--released" in sys.argv else "flowdisk"
    options = dict(servers=get_option("--servers", 3), hosts=2, server_iops=8000)
    with LocalPool("pool.group_count=12", program=program, **options) as pool:
        disks = [
            Disk(pool, f"d{index}", generator.random()) for index in range(get_option("--disks", 8))
        ]
        for _ in range(get_option("--rounds", 8)):
            run_round(pool, disks, generator, is_control)
    return COUNTS["failures"] > 0, f"expected no failures, got {dict(COUNTS)}"


run_script(main)
