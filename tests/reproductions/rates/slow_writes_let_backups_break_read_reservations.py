#!/usr/bin/python3
"""On devices with slow writes, unreserved writers break the reservations of readers.

No fault. The devices have write_cost_factor = 4. Readers reserve 85% of capacity_iops through
admission, and then backups start to write. The surplus floor is 7% of the device units, whatever
they cost, which is 23% of the device's time. --control lets the backups read instead.
"""

import re
import time

from rate_harness import KIB, MIB, Cluster, NbdClient, list_window_units, run_main, start_thread

SERVER_COUNT = 4
SERVER_IOPS = 2500
DISK_COUNT = 4
RESERVED_SHARE = 0.85
SECONDS = 30


def set_write_cost_factor(cluster, factor):
    cluster.control("down")
    path = cluster.directory / "cluster.toml"
    text, count = re.subn(
        r"device_model = \{", rf"\g<0> write_cost_factor = {factor},", path.read_text()
    )
    if count == 0:
        raise RuntimeError(f"{path} has no device_model")
    path.write_text(text)
    cluster.control("up")


def run_test(arguments):
    with Cluster(servers=SERVER_COUNT, server_iops=SERVER_IOPS, hosts=3) as cluster:
        set_write_cost_factor(cluster, arguments.factor)
        cluster.run("policy", "create", "gold", "--reservation", 500)
        clients = [
            NbdClient(
                cluster.add_disk(f"gold-{index}", f"host-{index % 2}", "--policy", "gold"), 32
            )
            for index in range(DISK_COUNT)
        ]
        backups = [
            NbdClient(cluster.add_disk(f"backup-{index}", "host-2"), 4, working_set=8 * MIB)
            for index in range(6)
        ]
        for client in clients:
            start_thread(client.run_closed_loop, SECONDS + 40, 16 * KIB)
        time.sleep(8)
        capacity = cluster.run_json("status")["capacity_iops"]
        reservation = int(RESERVED_SHARE * capacity / DISK_COUNT)
        cluster.run("policy", "set", "gold", "--reservation", reservation)
        for backup in backups:
            write_share = 0 if arguments.control else 1
            start_thread(backup.run_closed_loop, SECONDS + 10, 64 * KIB, write_share)
        time.sleep(5)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        status = cluster.run_json("status")
        windows = [
            units
            for client in clients
            for units in list_window_units([client], start_time, start_time + SECONDS)
        ]
        backup_units = list_window_units(backups, start_time, start_time + SECONDS, SECONDS)[0]
        print(
            f"capacity_iops {status['capacity_iops']}, backups {backup_units / SECONDS:.0f} units/s"
        )
        print("causes:", {event["cause"] for event in cluster.list_unmet_events()})
    missed_count = sum(units < 0.98 * 5 * reservation for units in windows)
    reserved_share = status["reserved_iops"] / status["capacity_iops"]
    return (
        missed_count > len(windows) / 4 and reserved_share < 0.9,
        (
            f"expected no miss with {reserved_share:.0%} of capacity_iops reserved, got"
            f" {missed_count} of {len(windows)} windows missed, the lowest at"
            f" {min(windows) / 5 / reservation:.0%}"
        ),
    )


run_main(run_test, __doc__, lambda parser: parser.add_argument("--factor", type=float, default=4))
