#!/usr/bin/python3
"""After a server returns with a blank device, every reservation is missed until it has its data.

Four servers, 85% of capacity_iops reserved through admission, 20% writes, 512 MiB of idle data and
no other load. One server is down for 10 s and returns with a blank device. It counts in full at
once, but relieves no peer until a group is copied, and the copy gets only the floor of those
overloaded peers. Windows are checked from 10 s after status shows every server up. --control leaves
the fault out.
"""

import time

from rate_harness import (
    KIB,
    MIB,
    WRITE,
    Cluster,
    NbdClient,
    list_window_units,
    run_main,
    start_thread,
)

SERVER_COUNT = 4
SERVER_IOPS = 2000
DISK_COUNT = 4
WRITE_SHARE = 0.2
RESERVATION = int(0.85 * SERVER_COUNT * SERVER_IOPS / (1 + WRITE_SHARE) / DISK_COUNT)
ARCHIVE_MIB = 512
SECONDS = 70


def run_test(arguments):
    with Cluster(servers=SERVER_COUNT, server_iops=SERVER_IOPS, server_size="1G") as cluster:
        clients = [
            NbdClient(
                cluster.add_disk(
                    f"disk-{index}", f"host-{index % 2}", "--reservation", RESERVATION
                ),
                depth=32,
                working_set=16 * MIB,
            )
            for index in range(DISK_COUNT)
        ]
        archive = NbdClient(cluster.add_disk("archive", "host-0"))
        for index in range(ARCHIVE_MIB):
            archive.submit_request(WRITE, MIB, index * MIB)
        archive.wait_for_replies()
        for client in clients:
            start_thread(client.run_closed_loop, SECONDS + 100, 16 * KIB, WRITE_SHARE)
        time.sleep(10)
        if not arguments.control:
            cluster.control("wipe", "server-1")
            time.sleep(10)
            cluster.control("start", "server-1")
        for _ in range(150):
            if cluster.run_json("status")["servers_up"] == SERVER_COUNT:
                break
            time.sleep(0.2)
        time.sleep(10)
        start_time = time.monotonic()
        status = cluster.run_json("status")
        time.sleep(SECONDS)
        end_time = start_time + SECONDS
        windows = [list_window_units([client], start_time, end_time) for client in clients]
        print("units per 5 s:", list_window_units(clients, start_time - 25, end_time, 5, 5))
        print("causes:", {event["cause"] for event in cluster.list_unmet_events()})
    reserved_share = status["reserved_iops"] / status["capacity_iops"]
    if status["servers_up"] != SERVER_COUNT:
        raise RuntimeError(f"servers_up is {status['servers_up']}, expected {SERVER_COUNT}")
    lowest_units = [min(units) for units in zip(*windows)]
    missed = [index for index, units in enumerate(lowest_units) if units < 0.97 * 5 * RESERVATION]
    return bool(missed) and reserved_share < 0.9, (
        f"expected no miss with all servers up and {reserved_share:.0%} of capacity_iops reserved, "
        f"got a lowest window of {min(lowest_units) / 5 / RESERVATION:.0%}"
        + (f" and misses until {15 + missed[-1] / 10:.0f} s after the return" if missed else "")
    )


run_main(run_test, __doc__)
