#!/usr/bin/python3
"""B3, L8: while one backup process with many disks is stopped, the only running disk of its
aggregated policy gets under 1% of the limit for over a minute, and stalls for over 10 s.

docs/policies.md says that paused clients leave the others at least a fifth of the limit. The
process reads 60 disks with 16 requests of 256 KiB each, and gets SIGSTOP. With --control it reads
one disk.
"""

import statistics
import time

import local_pool
import nbd_load
from nbd_load import KIB, Job

LIMIT = 500
PAUSED_COUNT = 60
PAUSE_SECONDS, MEASURE_SECONDS, RUN_SECONDS = 6, 20, 75
MAX_STALL_SECONDS = 10
MIN_RATE = 0.8 * LIMIT / 5


def main(is_control):
    nbd_load.raise_descriptor_limit()
    with local_pool.LocalPool(servers=4, hosts=2, server_size="512M") as pool:
        pool.run("policy", "create", "tenant", "--type", "aggregated", "--limit", LIMIT)
        paused_uris = nbd_load.create_attached_disks(
            pool, "paused", 1 if is_control else PAUSED_COUNT, policy="tenant"
        )
        (uri,) = nbd_load.create_attached_disks(pool, "running", 1, ("host-1",), policy="tenant")
        time.sleep(3)
        load = nbd_load.Load(
            RUN_SECONDS,
            [Job(paused_uri, depth=16, length=256 * KIB) for paused_uri in paused_uris],
            [Job(uri, depth=16, length=128 * KIB)],
        )
        load.sleep_until(PAUSE_SECONDS)
        load.pause_clients(0)
        try:
            load.sleep_until(RUN_SECONDS + 1)
        finally:
            load.resume_clients(0)
        _, (record,) = load.collect_records()
    rate = statistics.mean(
        nbd_load.list_window_rates([record], load.start_time + MEASURE_SECONDS, load.end_time)
    )
    stall_seconds = nbd_load.find_longest_stall(record, load.end_time)
    return rate < MIN_RATE or stall_seconds > MAX_STALL_SECONDS, (
        f"expected at least {LIMIT / 5:.0f} IOPS and a stall of at most {MAX_STALL_SECONDS} s for "
        f"the running disk, got {rate:.1f} IOPS and {stall_seconds:.1f} s"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
