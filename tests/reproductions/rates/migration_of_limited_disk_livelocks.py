#!/usr/bin/python3
"""The two hosts of a limited disk's live migration take it from each other forever.

A disk with a limit of 500 IOPS is busy on host-0 and attached to host-1 with --migrate. The
destination sends one read of sector 0, as QEMU does at its start. If that handover misses the
release timeout of 3 s, the new owner must wait over 3 s before its first reply. The other host asks
for the disk meanwhile, so the next handover times out too, and neither host ever replies.

--trigger storm: no fault; backups saturate the pool, so the source's queue takes over 3 s to drain.
--trigger pause: the source's agent is paused for 3.5 s. --control uses a disk without a limit.
"""

import time

from rate_harness import (
    KIB,
    MIB,
    READ,
    Cluster,
    NbdClient,
    find_longest_gap,
    run_main,
    start_thread,
)

SECONDS = 60


def run_test(arguments):
    with Cluster(server_iops=700) as cluster:
        limit = 0 if arguments.control else arguments.limit
        source = NbdClient(cluster.add_disk("vm", "host-0", "--limit", limit))
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        if arguments.trigger == "storm":
            for index in range(12):
                backup = NbdClient(cluster.add_disk(f"backup-{index}", "host-1"), depth=4)
                start_thread(backup.run_closed_loop, SECONDS + 30, 256 * KIB)
            start_thread(source.run_closed_loop, SECONDS + 30, MIB, write_share=0.5)
            time.sleep(8)
            destination.submit_request(READ, 512, 0)
        else:
            start_thread(source.run_poisson, SECONDS + 30, burst_rate=100)
            time.sleep(6)
            cluster.control("pause", "host-0")
            destination.submit_request(READ, 512, 0)
            time.sleep(3.5)
            cluster.control("resume", "host-0")
        start_time = time.monotonic()
        time.sleep(SECONDS)
        gap = find_longest_gap(source, start_time, time.monotonic())
        epoch = cluster.run_json("disk", "show", "vm")["attach_epoch"]
        print("problems:", cluster.run_json("status")["problems"])
    return (
        gap > 10,
        (
            f"expected no stall over 10 s, got {gap:.1f} s in {SECONDS} s,"
            f" {len(destination.completions)} of 1 reads on the destination and"
            f" {epoch - 1} handovers"
        ),
    )


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["storm", "pause"], default="storm")
    parser.add_argument("--limit", type=int, default=500)


run_main(run_test, __doc__, add_arguments)
