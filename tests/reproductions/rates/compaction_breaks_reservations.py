#!/usr/bin/python3
"""Compaction takes more than the unreserved capacity, and capacity_iops does not count it.

No fault and no other load. The stores are 68% full, below the ENOSPC limit. Four disks reserve 84%
of capacity_iops and overwrite their data with writes of 512 B to 8 KiB at any sector. Once free
segments run out, compaction holds those writes back. --control uses stores that are four times as
large.
"""

import random
import time

from rate_harness import MIB, WRITE, Cluster, NbdClient, list_window_units, run_main, start_thread

SERVER_IOPS = 2000
RESERVATION = 800
DATA_MIB = 27
SECONDS = 140


def overwrite_sectors(client, seconds):
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        length = random.choice([512, 2048, 4096, 8192])
        client.submit_request(
            WRITE, length, random.randrange((DATA_MIB * MIB - length) // 512) * 512
        )


def run_test(arguments):
    server_size = "512M" if arguments.control else "128M"
    with Cluster(servers=4, server_iops=SERVER_IOPS, server_size=server_size) as cluster:
        clients = [
            NbdClient(
                cluster.add_disk(f"d{index}", f"host-{index % 2}", "--reservation", RESERVATION), 32
            )
            for index in range(4)
        ]
        for client in clients:
            for index in range(DATA_MIB):
                client.submit_request(WRITE, MIB, index * MIB)
            client.wait_for_replies()
        for client in clients:
            start_thread(overwrite_sectors, client, SECONDS + 10)
        time.sleep(5)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        status = cluster.run_json("status")
        shares = [
            units / (5 * RESERVATION)
            for client in clients
            for units in list_window_units([client], start_time, start_time + SECONDS)
        ]
        keys = ("used_bytes", "capacity_bytes", "free_bytes", "background_device_iops")
        print({key: status[key] for key in keys})
        print(
            "errors:", sum(bool(entry.error) for client in clients for entry in client.completions)
        )
        print("causes:", {event["cause"] for event in cluster.list_unmet_events()})
    missed_count = sum(share < 0.98 for share in shares)
    reserved_share = status["reserved_iops"] / status["capacity_iops"]
    return (
        missed_count > len(shares) / 10 and reserved_share < 0.9,
        (
            f"expected no miss with {reserved_share:.0%} of capacity_iops reserved, got"
            f" {missed_count} of {len(shares)} windows missed, the lowest at {min(shares):.0%}"
        ),
    )


run_main(run_test, __doc__)
