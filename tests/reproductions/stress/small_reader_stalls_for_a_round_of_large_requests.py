#!/usr/bin/python3
"""B3, L8: a disk with 4 KiB reads in an aggregated policy completes nothing for about 15 s.

240 disks with one 1 MiB read in flight start together under a limit of 2,000 IOPS. The small
reader's share is 8.3 IOPS, so each of its requests should take about 0.12 s. With --control the
240 disks read 8 KiB, which leaves every share as it is.
"""

import time

import local_pool
import nbd_load
from nbd_load import KIB, MIB, Job

LIMIT = 2000
LARGE_READER_COUNT = 240
MAX_STALL_SECONDS = 10


def main(is_control):
    nbd_load.raise_descriptor_limit()
    hosts = ("host-0", "host-1")
    with local_pool.LocalPool(servers=4, hosts=2, server_size="1G") as pool:
        pool.run("policy", "create", "tenant", "--type", "aggregated", "--limit", LIMIT)
        large_uris = nbd_load.create_attached_disks(
            pool, "large", LARGE_READER_COUNT, hosts, policy="tenant"
        )
        (small_uri,) = nbd_load.create_attached_disks(pool, "small", 1, policy="tenant")
        time.sleep(3)
        length = 8 * KIB if is_control else MIB
        load = nbd_load.Load(
            45,
            [Job(uri, length=length, start=3) for uri in large_uris],
            [Job(small_uri, length=4 * KIB)],
        )
        load.sleep_until(17)
        (flow,) = pool.get_json("flow", "list", "--search", "small")
        large_records, (small_record,) = load.collect_records()
    rates = nbd_load.list_window_rates(large_records, load.start_time + 5, load.end_time)
    if max(rates) < 0.9 * LIMIT:
        raise local_pool.SetupError(f"the large readers reached only {max(rates):.0f} IOPS")
    stall_seconds = nbd_load.find_longest_stall(small_record, load.end_time)
    return stall_seconds > MAX_STALL_SECONDS, (
        f"expected the 4 KiB reader (share {LIMIT / (LARGE_READER_COUNT + 1):.1f} IOPS) to stall "
        f"at most {MAX_STALL_SECONDS} s, got {stall_seconds:.1f} s; after 17 s its status was "
        f"{flow['status']} with wait_seconds {flow['wait_seconds']}"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
