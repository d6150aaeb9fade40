#!/usr/bin/python3
"""One reserved disk with a deep queue on one stripe takes most of the other disks' reservations.

No fault. Four servers of 2,500 units/s. Three disks reserve 400 IOPS each and do random I/O with 16
requests in flight. A fourth reserves 3,000 IOPS and keeps writes of 64 KiB to one stripe in flight.
--one-group writes many stripes of one group instead, which do not wait for each other in the agent.
--lost-server kills a server and adds two backups. The fourth disk reserves only 2,000 IOPS.
--control spreads the same writes over 32 MiB.
"""

import random
import time

from rate_harness import KIB, MIB, Cluster, NbdClient, list_window_units, run_main, start_thread

RESERVATION = 400
SECONDS = 30
# One stripe of each group, in the default layout.
STRIPE_ROW_BYTES = 480 * 64 * KIB


class OneGroupClient(NbdClient):
    def submit_request(self, command, length, timeout):
        offset = random.randrange(0, self.size - length, STRIPE_ROW_BYTES)
        return super().submit_request(command, length, offset, timeout)


def run_test(arguments):
    with Cluster(servers=4, server_iops=2500, hosts=3) as cluster:
        clients = [
            NbdClient(cluster.add_disk(f"even-{index}", "host-0", "--reservation", RESERVATION))
            for index in range(3)
        ]
        client_class = OneGroupClient if arguments.one_group else NbdClient
        hot_reservation, hot_size = (2000, "40G") if arguments.lost_server else (3000, "256G")
        hot = (NbdClient if arguments.control else client_class)(
            cluster.add_disk("hot", "host-1", "--reservation", hot_reservation, size=hot_size),
            arguments.depth,
            working_set=32 * MIB if arguments.control else 64 * KIB,
        )
        if arguments.lost_server:
            cluster.control("kill", "server-1")
            time.sleep(5)
            for index in range(2):
                backup = NbdClient(cluster.add_disk(f"backup-{index}", "host-2"), depth=1)
                start_thread(backup.run_closed_loop, SECONDS + 15, MIB, 0.5)
        for client in clients:
            start_thread(client.run_closed_loop, SECONDS + 15, 8 * KIB, 0.3)
        start_thread(hot.run_closed_loop, SECONDS + 15, 64 * KIB, 1)
        time.sleep(10)
        start_time = time.monotonic()
        time.sleep(SECONDS)
        status = cluster.run_json("status")
        shares = [
            units / (5 * RESERVATION)
            for client in clients
            for units in list_window_units([client], start_time, start_time + SECONDS)
        ]
        print("causes:", {event["cause"] for event in cluster.list_unmet_events()})
    return (
        min(shares) < 0.9,
        (
            f"expected the other disks to meet every window with {status['reserved_iops']} of"
            f" {status['capacity_iops']:.0f} IOPS reserved, got a mean of"
            f" {sum(shares) / len(shares):.0%} and a lowest window of {min(shares):.0%}"
        ),
    )


def add_arguments(parser):
    parser.add_argument("--depth", type=int, default=1024)
    parser.add_argument("--one-group", action="store_true")
    parser.add_argument("--lost-server", action="store_true")


run_main(run_test, __doc__, add_arguments)
