#!/usr/bin/python3
"""B5, R14: one `snapshot create` of many idle disks of a host stops that host's other disks, and
the events blame servers, the queue depth or a failover.

host-0 has 1,500 idle disks, as in the measurement of docs/snapshots.md, and a disk with a
reservation of 2,000 IOPS that is in no snapshot and asks for 1,900. With --control the idle disks
are on host-1.
"""

import collections
import time

import local_pool
import nbd_load
from nbd_load import Job

IDLE_COUNT = 1500
RESERVATION, RATE = 2000, 1900
ROUND_SECONDS, ROUND_COUNT = 10, 3
# P5 tolerates a wait of 100 ms.
MIN_WINDOW_RATE = RATE * (1 - 0.1 / nbd_load.WINDOW_SECONDS)


def main(is_control):
    nbd_load.raise_descriptor_limit()
    with local_pool.LocalPool(servers=4, hosts=2, server_size="1G") as pool:
        idle_host = "host-1" if is_control else "host-0"
        nbd_load.create_attached_disks(pool, "idle", IDLE_COUNT, (idle_host,))
        (uri,) = nbd_load.create_attached_disks(pool, "payments", 1, reservation=RESERVATION)
        time.sleep(5)
        load = nbd_load.Load(ROUND_SECONDS * (ROUND_COUNT + 1), [Job(uri, depth=16, rate=RATE)])
        for index in range(1, ROUND_COUNT + 1):
            load.sleep_until(index * ROUND_SECONDS)
            names = [f"idle-{disk}@round-{index}" for disk in range(IDLE_COUNT)]
            nbd_load.call_api(pool, "POST", "/v1/snapshots", {"snapshots": names})
        ((record,),) = load.collect_records()
        events = pool.get_json("event", "list", "--type", "reservation_unmet")
    rates = nbd_load.list_window_rates([record], load.start_time + 1, load.end_time, step=0.02)
    latency = max(entry.time - entry.issue_time for entry in record if entry.time)
    causes = collections.Counter(
        f"{event['cause']} {event['cause_node'] or '-'}" for event in events
    )
    return min(rates) < MIN_WINDOW_RATE, (
        f"expected {RATE} IOPS in each window, got down to {min(rates):.0f}, with a latency of up "
        f"to {latency:.2f} s and the causes {dict(causes)}"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
