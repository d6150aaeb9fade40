#!/usr/bin/python3
"""In a full pool, the reads that pad small overwrites break the reservations of other disks.

No fault. Two disks overwrite single sectors, and a third reads. Together they reserve under 90% of
capacity_iops, which does not count the padding reads. --control leaves the pool below its limit.
"""

import random
import time

from rate_harness import MIB, WRITE, Cluster, NbdClient, list_window_units, run_main, start_thread

RESERVATION = 250
DATA_MIB = 6
SECONDS = 20


def overwrite_sectors(client, seconds):
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        client.submit_request(WRITE, 512, random.randrange(0, DATA_MIB * MIB, 512))


def write_data(client, mib_count):
    for offset in range(0, mib_count * MIB, MIB // 4):
        client.submit_request(WRITE, MIB // 4, offset)
        client.wait_for_replies()


def run_test(arguments):
    with Cluster(server_iops=500, server_size="96M") as cluster:
        clients = {
            name: NbdClient(
                cluster.add_disk(name, host, "--reservation", RESERVATION), 32, DATA_MIB * MIB
            )
            for name, host in (("writer-0", "host-0"), ("writer-1", "host-0"), ("reader", "host-1"))
        }
        for client in clients.values():
            write_data(client, DATA_MIB)
        write_data(NbdClient(cluster.add_disk("filler", "host-0")), 10 if arguments.control else 80)
        start_thread(overwrite_sectors, clients["writer-0"], SECONDS + 12)
        start_thread(overwrite_sectors, clients["writer-1"], SECONDS + 12)
        start_thread(clients["reader"].run_closed_loop, SECONDS + 12)
        time.sleep(10)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        status = cluster.run_json("status")
        lowest_shares = {
            name: min(list_window_units([client], start_time, start_time + SECONDS))
            / (5 * RESERVATION)
            for name, client in clients.items()
        }
        print({key: status[key] for key in ("free_bytes", "background_device_iops")})
        print("causes:", {event["cause"] for event in cluster.list_unmet_events()})
    reserved_share = status["reserved_iops"] / status["capacity_iops"]
    return min(lowest_shares.values()) < 0.95 and reserved_share < 0.9, (
        f"expected no miss with {reserved_share:.0%} of capacity_iops reserved, got these lowest"
        f" shares of a window: {lowest_shares}"
    )


run_main(run_test, __doc__)
