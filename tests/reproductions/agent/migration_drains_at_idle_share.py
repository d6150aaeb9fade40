#!/usr/bin/python3
"""A migrating disk of an aggregated policy stalls while its source drains (B3, C12, L8).

A backup reads 1 MiB at a time on the source, and a guest 4 KiB on the destination. Another disk of
the policy is busy. --control gives the disk an even share as a dedicated limit.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from agent_pool import READ, Cluster, NbdClient, run_main

LIMIT, DISK_COUNT, DURATION_SECONDS = 1000, 8, 30


def record_reads(path, length, depth, pause_seconds):
    """Returns the start time and the time of each completion."""
    client = NbdClient(path)
    times = [time.monotonic()]
    for _ in range(depth - 1):
        client.send_request(READ, 0, length)
    while times[-1] < times[0] + DURATION_SECONDS:
        client.read_data(0, length)
        times.append(time.monotonic())
        time.sleep(pause_seconds)
    client.close()
    return times


def compute_max_gap(times):
    return max(later - earlier for earlier, later in itertools.pairwise(sorted(times)))


def run_test(arguments):
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.run("policy", "create", "tenant", f"--limit={LIMIT}", "--type=aggregated")
        for index in range(1, DISK_COUNT):
            cluster.run("disk", "create", f"disk-{index}", "--size=64M", "--policy=tenant")
            neighbor_path = cluster.attach_disk(f"disk-{index}", "host-0")
        policy = f"--limit={LIMIT // DISK_COUNT}" if arguments.control else "--policy=tenant"
        cluster.run("disk", "create", "payments", "--size=64M", policy)
        source_path = cluster.attach_disk("payments", "host-0")
        destination_path = cluster.attach_disk("payments", "host-1", "--migrate")
        executor.submit(record_reads, neighbor_path, 4096, 16, 0)
        backup = executor.submit(record_reads, source_path, 1 << 20, 1, 0)
        time.sleep(5)
        guest_times = record_reads(destination_path, 4096, 1, 0.1)
        backup_times = backup.result()
    seconds = compute_max_gap(guest_times + backup_times)
    print(f"{len(guest_times) - 1} reads of the guest, {len(backup_times) - 1} of the backup")
    print(f"the guest's longest gap: {compute_max_gap(guest_times):.1f} s")
    return seconds > 10, f"expected a stall of at most 10 s on both hosts, got {seconds:.1f} s"


run_main(run_test, __doc__)
