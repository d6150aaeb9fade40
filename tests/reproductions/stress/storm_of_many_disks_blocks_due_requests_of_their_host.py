#!/usr/bin/python3
"""B5, B9, B3, R14: a storm of 400 disks on one host takes over 90% from a reserved disk of that
host, in a pool that is 17% reserved. The causes name the servers' network or a failover.

Each greedy disk has eight reads of 64 KiB in flight. The servers' simulated devices are the only
bottleneck. With --control the same disks are spread over four hosts, one of which has the reserved
disk.
"""

import collections
import random
import time

import local_pool
import nbd_load
from nbd_load import KIB, Job

GREEDY_COUNT = 400
RESERVATION, RATE = 1000, 900
STORM_SECONDS, RUN_SECONDS = 5, 40
# P5 tolerates a wait of 100 ms.
MIN_WINDOW_RATE = RATE * (1 - 0.1 / nbd_load.WINDOW_SECONDS)


def main(is_control):
    nbd_load.raise_descriptor_limit()
    hosts = [f"host-{index}" for index in range(4 if is_control else 1)]
    with local_pool.LocalPool(servers=4, hosts=4, server_size="1G", server_iops=1500) as pool:
        (uri,) = nbd_load.create_attached_disks(pool, "payments", 1, reservation=RESERVATION)
        greedy_uris = nbd_load.create_attached_disks(pool, "greedy", GREEDY_COUNT, hosts)
        time.sleep(3)
        load = nbd_load.Load(
            RUN_SECONDS,
            [Job(uri, depth=16, rate=RATE)],
            [
                Job(greedy_uri, depth=8, length=64 * KIB, start=STORM_SECONDS + random.random())
                for greedy_uri in greedy_uris
            ],
        )
        (record,), greedy_records = load.collect_records()
        events = pool.get_json("event", "list", "--type", "reservation_unmet")
    rates = nbd_load.list_window_rates([record], load.start_time + 1, load.end_time)
    missed_count = sum(rate < MIN_WINDOW_RATE for rate in rates)
    greedy_stall = max(nbd_load.find_longest_stall(each, load.end_time) for each in greedy_records)
    causes = collections.Counter(event["cause"] for event in events)
    return missed_count > 0, (
        f"expected {RATE} IOPS in each window, got down to {min(rates):.0f} ({missed_count} of "
        f"{len(rates)} missed), with the causes {dict(causes)}; the longest stall took "
        f"{nbd_load.find_longest_stall(record, load.end_time):.1f} s, and that of a greedy disk "
        f"{greedy_stall:.1f} s"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
