#!/usr/bin/python3
"""D1, A1, N1: the replays that follow an eviction do not harm ordinary operation.

Three clients write, trim and verify their disks while servers fail or leave, one at a time. A
snapshot follows each fault at once. No store is rolled back, so the script expects no wrong data,
no I/O error, no stall over 10 s, no failed snapshot, and no event about changed or lost data.

--faults lists the faults in order. --released lists the prefixes of the nodes that run
FLOWDISK_RELEASED_PROGRAM. --full fills the pool first. --saturate adds fio's random writes.
--no-snapshot leaves the snapshots out. --control injects no fault.
"""

import collections
import multiprocessing
import os
import random
import subprocess
import sys
import time

import nbd
from local_pool import BLOCK_BYTES, MIB, LocalPool, connect_nbd, get_option, run_script

BLOCK_COUNT = 2048
BATCH_BLOCK_COUNT = 32
MAX_STALL_SECONDS = 10
HARMFUL_EVENT_KINDS = ("disk_changed", "data_unreadable")


def create_contents(block_index, version):
    return (version and block_index << 32 | version).to_bytes(8, "little") * (BLOCK_BYTES // 8)


def run_client(uri, seed, stop_event, results):
    handle, generator = connect_nbd(uri), random.Random(seed)
    versions, counts = [1] * BLOCK_COUNT, collections.Counter()
    max_stall_seconds = 0

    def execute_batch(block_indexes, operations):
        nonlocal max_stall_seconds
        start_time, requests = time.monotonic(), []
        for index in block_indexes:
            operation, offset = generator.choice(operations), index * BLOCK_BYTES
            counts[operation] += 1
            version = {"read": versions[index], "write": counts["write"] + 1, "trim": 0}[operation]
            buffer = nbd.Buffer(BLOCK_BYTES)
            if operation == "read":
                cookie = handle.aio_pread(buffer, offset)
            elif operation == "write":
                cookie = handle.aio_pwrite(create_contents(index, version), offset)
            else:
                cookie = handle.aio_zero(BLOCK_BYTES, offset)
            requests.append((index, operation, version, buffer, cookie))
        while handle.aio_in_flight() and time.monotonic() < start_time + 60:
            handle.poll(100)
        max_stall_seconds = max(max_stall_seconds, time.monotonic() - start_time)
        for index, operation, version, buffer, cookie in requests:
            try:
                if not handle.aio_command_completed(cookie):
                    counts["failure: timeout"] += 1
                elif operation != "read":
                    versions[index] = version
                elif buffer.to_bytearray() != create_contents(index, version):
                    counts["failure: wrong data"] += 1
            except nbd.Error as error:
                # SNAP-3: the first overwrite after a snapshot needs space.
                is_known = error.errno == "ENOSPC" and "--no-snapshot" not in sys.argv
                counts[error.errno if is_known else f"failure: {error.errno}"] += 1

    operations = ["write"] * 6 + ["read"] * 2 + ["trim"] * ("--full" not in sys.argv)
    while not stop_event.is_set() and not counts["failure: timeout"]:
        execute_batch(generator.sample(range(BLOCK_COUNT), BATCH_BLOCK_COUNT), operations)
    for index in range(0, BLOCK_COUNT * (not counts["failure: timeout"]), BATCH_BLOCK_COUNT):
        execute_batch(range(index, index + BATCH_BLOCK_COUNT), ["read"])
    results.put((counts, max_stall_seconds))


def start_node(pool, node):
    is_released = node.startswith(tuple(get_option("--released", "none").split(",")))
    pool.program = os.environ["FLOWDISK_RELEASED_PROGRAM"] if is_released else "flowdisk"
    pool.control("start", node)
    pool.program = "flowdisk"


def fill_pool(pool):
    handle = connect_nbd(pool.create_attached_disk("filler", "1G"))
    error_count = 0
    for offset in range(0, 1024 * MIB, MIB // 4):
        try:
            handle.pwrite(b"\xa5" * (MIB // 4), offset)
        except nbd.Error:
            if (error_count := error_count + 1) == 50:
                return


def start_saturating_load(pool):
    uri = pool.create_attached_disk("load", "16M")
    process = subprocess.Popen(
        ["fio", "--name=load", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=4k"]
        + ["--iodepth=256", "--time_based", "--runtime=600", "--thread"],
        stdout=subprocess.DEVNULL,
    )
    pool.cleanup_actions += [process.wait, process.kill]


def take_snapshot(pool, disk, failures):
    start_time = time.monotonic()
    result = pool.run("snapshot", "create", f"{disk}@backup", check=False)
    print(f"  snapshot after {time.monotonic() - start_time:.1f} s {result.stderr.strip()}")
    if result.returncode != 0:
        failures.append(f"snapshot: {result.stderr.strip()}")
    else:
        pool.run("snapshot", "delete", f"{disk}@backup")


def inject_fault(pool, fault, server, failures):
    print(f"{fault} {server}", flush=True)
    if fault == "slow":
        pool.control("slow", server, "--speed", 0.02)
        time.sleep(5)
    elif fault == "drain":
        pool.run("server", "drain", server, check=False)
    elif fault != "none":
        pool.control({"restart": "kill"}.get(fault, fault), server)
    if fault == "restart":
        start_node(pool, server)
    if "--no-snapshot" not in sys.argv:
        take_snapshot(pool, "load" if "--saturate" in sys.argv else "disk-0", failures)
    time.sleep(2)
    status = pool.get_status()
    print(f"  {status['health']}, {status['servers_up']} up, {status.get('problems')}", flush=True)
    if fault == "slow":
        pool.control("slow", server, "--speed", 1)
    elif fault == "drain":
        pool.run("server", "undrain", server, check=False)
    elif fault == "pause":
        pool.control("resume", server)
    elif fault in ("kill", "stop"):
        start_node(pool, server)
    start_time = time.monotonic()
    pool.wait_for_rebuild(len(pool.servers), 150)
    print(f"  redundant after {time.monotonic() - start_time:.1f} s", flush=True)


def main(is_control):
    is_mixed = "--released" in sys.argv
    with LocalPool(
        f"pool.group_count={get_option('--groups', 48)}",
        program=os.environ["FLOWDISK_RELEASED_PROGRAM"] if is_mixed else "flowdisk",
        servers=get_option("--servers", 4),
        server_iops=get_option("--server-iops", 6000),
        server_size="64M" if "--full" in sys.argv else "256M",
    ) as pool:
        if is_mixed:
            for node in pool.get_process_ids():
                if not node.startswith("etcd"):
                    pool.control("stop", node)
                    start_node(pool, node)
                    pool.run("wait", "--timeout", 60)
        uris = [pool.create_attached_disk(f"disk-{index}", "8M") for index in range(3)]
        for uri in uris:
            handle = connect_nbd(uri)
            handle.pwrite(b"".join(create_contents(index, 1) for index in range(BLOCK_COUNT)), 0)
            handle.shutdown()
        if "--full" in sys.argv:
            fill_pool(pool)
        if "--saturate" in sys.argv:
            start_saturating_load(pool)
        stop_event, results, failures = multiprocessing.Event(), multiprocessing.Queue(), []
        for seed, uri in enumerate(uris):
            arguments = (uri, seed, stop_event, results)
            multiprocessing.Process(target=run_client, args=arguments, daemon=True).start()
        faults = get_option("--faults", "stop,kill,restart,pause,drain,slow").split(",")
        for index, fault in enumerate(faults):
            time.sleep(2)
            server = pool.servers[index % len(pool.servers)]
            inject_fault(pool, "none" if is_control else fault, server, failures)
        stop_event.set()
        reports = [results.get(timeout=120) for _ in uris]
        counts = sum((report[0] for report in reports), collections.Counter())
        max_stall_seconds = max(report[1] for report in reports)
        failures += [name for name in counts if name.startswith("failure")]
        failures += [
            line
            for line in pool.run("event", "list").stdout.splitlines()
            if any(kind in line for kind in HARMFUL_EVENT_KINDS)
        ]
        return bool(failures) or max_stall_seconds > MAX_STALL_SECONDS, (
            f"expected no failure and no stall over {MAX_STALL_SECONDS} s, got {failures} and "
            f"{max_stall_seconds:.1f} s in {dict(counts)}"
        )


run_script(main)
