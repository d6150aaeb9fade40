#!/usr/bin/python3
"""A pool whose links are the bottleneck reports its devices' capacity, and admits too much.

Three servers have devices of 10,000 units/s behind links of about 1,000 units/s (tc tbf). After a
storm of reads, the operator asks for a reservation of twice what the links carry. --control leaves
the shaping out and uses devices of 1,000 units/s. Requires root.
"""

import argparse
import time

from namespace_cluster import Cluster, SetupError, run_command, run_isolated
from rate_harness import KIB, MIB, WRITE, NbdClient, list_window_units, start_thread

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--seconds", type=int, default=40)
parser.add_argument("--buffer", default="100ms", help="the longest queue of a link")
parser.add_argument("--reservation", type=int, default=1000)
parser.add_argument("--depth", type=int, default=2, help="of the reserved disk")
arguments = parser.parse_args()


def run_test(directory):
    cluster = Cluster(
        directory,
        [0, 1, 2],
        coordinator_count=1,
        server_size="128M",
        server_iops=1000 if arguments.control else 10000,
    )

    def add_client(name, depth, *options):
        client = NbdClient(
            cluster.create_disk(name, "1G", "host-0", *options).partition("?socket=")[2],
            depth,
            4 * MIB,
        )
        for index in range(4):
            client.submit_request(WRITE, MIB, index * MIB)
        client.wait_for_replies()
        return client

    gold = add_client("gold", arguments.depth, "--reservation", str(arguments.reservation))
    backups = [add_client(f"backup-{index}", 4) for index in range(4)]
    for name in [] if arguments.control else cluster.servers:
        pid = cluster.namespace_holders[cluster.machines[name]].pid
        run_command(
            "nsenter",
            "-t",
            str(pid),
            "-n",
            *"tc qdisc add dev eth0 root tbf rate 68mbit burst 20kb latency".split(),
            arguments.buffer,
        )
    time.sleep(6)
    print("capacity_iops of the idle pool:", cluster.get_status()["capacity_iops"])
    start_thread(gold.run_closed_loop, arguments.seconds + 5)
    for backup in backups:
        start_thread(backup.run_closed_loop, arguments.seconds + 5, 256 * KIB)
    start_time = time.monotonic()
    while time.monotonic() < start_time + arguments.seconds:
        time.sleep(5)
        status = cluster.get_status()
        delivered = (
            list_window_units([gold, *backups], time.monotonic() - 5.01, time.monotonic())[0] / 5
        )
        print(
            f"delivered {delivered:.0f}, capacity_device_iops {status['capacity_device_iops']},"
            f" capacity_iops {status['capacity_iops']}"
        )
    try:
        cluster.run_cli("disk", "create", "ledger", "--size", "1G", "--reservation", "6000")
        is_admitted = True
    except SetupError as error:
        print(error)
        is_admitted = False
    print(
        "expected a capacity near 3000 and a refusal of 6000 IOPS, got capacity_iops"
        f" {status['capacity_iops']:.0f} with {delivered:.0f} units/s delivered after"
        f" {arguments.seconds} s of storm, and {'admission' if is_admitted else 'a refusal'}"
    )
    return int(is_admitted)


run_isolated(run_test)
