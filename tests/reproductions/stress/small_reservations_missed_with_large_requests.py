#!/usr/bin/python3
"""B5, B7, R8: 30 busy disks with one read of 1 MiB in flight get under half of their reservations
in a storm, although the pool is 47% reserved.

They share an aggregated reservation of 1,410 IOPS, or with --dedicated reserve 47 each. With
--control they read 64 KiB.
"""

import collections
import random
import statistics
import sys
import time

import local_pool
import nbd_load
from nbd_load import KIB, MIB, Job

DISK_COUNT, SHARE = 30, 47
GREEDY_COUNT = 300
MEASURE_SECONDS, RUN_SECONDS = 12, 45
# The mean over 33 s can lack one request of each disk, which is 8%.
MIN_RATE = 0.85 * DISK_COUNT * SHARE


def main(is_control):
    nbd_load.raise_descriptor_limit()
    hosts = ("host-0", "host-1")
    policy_type, reservation = (
        ("dedicated", SHARE) if "--dedicated" in sys.argv else ("aggregated", DISK_COUNT * SHARE)
    )
    with local_pool.LocalPool(servers=4, hosts=2, server_size="1G", server_iops=750) as pool:
        pool.run("policy", "create", "tenant", "--type", policy_type, "--reservation", reservation)
        uris = nbd_load.create_attached_disks(pool, "tenant", DISK_COUNT, hosts, policy="tenant")
        greedy_uris = nbd_load.create_attached_disks(pool, "greedy", GREEDY_COUNT, hosts)
        time.sleep(3)
        length = 64 * KIB if is_control else MIB
        load = nbd_load.Load(
            RUN_SECONDS,
            [Job(uri, length=length, start=2 + 3 * random.random()) for uri in uris],
            [Job(uri, depth=16, length=64 * KIB) for uri in greedy_uris],
        )
        statuses = collections.Counter()
        for seconds in range(MEASURE_SECONDS, RUN_SECONDS - 1, 4):
            load.sleep_until(seconds)
            flows = pool.get_json("flow", "list", "--search", "tenant")
            statuses.update(f"{flow['status']} {flow['reason']}" for flow in flows)
        records, _ = load.collect_records()
    rate = statistics.mean(
        nbd_load.list_window_rates(records, load.start_time + MEASURE_SECONDS, load.end_time)
    )
    return rate < MIN_RATE, (
        f"expected {DISK_COUNT * SHARE} IOPS in all, got {rate:.0f}, with the statuses "
        f"{dict(statuses)}"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
