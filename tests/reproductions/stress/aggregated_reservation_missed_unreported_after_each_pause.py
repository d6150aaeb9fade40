#!/usr/bin/python3
"""R8, B5, R13: the only active disk of an aggregated reservation gets under a fifth of its rate in
a storm if it pauses between requests. Status shows `ok` with the whole reservation, and there is no
event.

The policy reserves 1,000 IOPS and has 30 disks, of which 29 are idle. The active one reads 1 MiB,
computes for 120 ms, and repeats. A device with the reserved rate would give it 516 IOPS. With
--control the policy has only the active disk.
"""

import time

import local_pool
import nbd_load
from nbd_load import KIB, MIB, UNIT_BYTES, Job

RESERVATION = 1000
DISK_COUNT = 30
GREEDY_COUNT = 120
THINK_SECONDS = 0.12
RUN_SECONDS = 40


def main(is_control):
    nbd_load.raise_descriptor_limit()
    with local_pool.LocalPool(servers=4, hosts=2, server_size="1G", server_iops=1500) as pool:
        pool.run("policy", "create", "tenant", "--type", "aggregated", "--reservation", RESERVATION)
        uris = nbd_load.create_attached_disks(
            pool, "tenant", 1 if is_control else DISK_COUNT, policy="tenant"
        )
        greedy_uris = nbd_load.create_attached_disks(pool, "greedy", GREEDY_COUNT, ("host-1",))
        time.sleep(3)
        load = nbd_load.Load(
            RUN_SECONDS,
            [Job(uris[0], length=MIB, think_seconds=THINK_SECONDS, start=3)],
            [Job(uri, depth=8, length=64 * KIB) for uri in greedy_uris],
        )
        statuses = set()
        for seconds in range(10, RUN_SECONDS - 1):
            load.sleep_until(seconds)
            (flow,) = pool.get_json("flow", "list", "--search", "tenant-0")
            statuses.add(flow["status"])
        (record,), _ = load.collect_records()
        time.sleep(3)
        events = pool.get_json("event", "list", "--disk", "tenant-0", "--type", "reservation_unmet")
    units = MIB // UNIT_BYTES
    expected_rate = units / (units / RESERVATION + THINK_SECONDS)
    rates = nbd_load.list_window_rates([record], load.start_time + 5, load.end_time)
    # A window can lack one whole request at each end.
    min_rate = expected_rate - 2 * units / nbd_load.WINDOW_SECONDS
    missed_count = sum(rate < min_rate for rate in rates)
    latency = max((entry.time or load.end_time) - entry.issue_time for entry in record)
    return missed_count > 0, (
        f"expected {expected_rate:.0f} IOPS in each window, got {min(rates):.0f} to "
        f"{max(rates):.0f} "
        f"({missed_count} of {len(rates)} missed, longest request {latency:.2f} s), with statuses "
        f"{sorted(statuses)} and {len(events)} reservation_unmet events"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
