#!/usr/bin/python3
"""S2, S4, B3: the copies of a lost server overfill their substitutes, while others have room.

Status says that a rebuild would fit. server-0 is killed, and a client overwrites its data.

--case smaller: three servers of 128 MiB and three of 104 MiB, at the data limit.
--case uneven: six equal servers, which writes at random offsets have filled to the data limit.
--case domain: two failure domains, each with a server of 256 MiB and one of 64 MiB, at 61% of it.
--control has equal servers, and fills them sequentially.
"""

import random
import sys
import time

import nbd

from local_pool import STRIPE_BYTES, get_option, poll_requests, start_write
from namespace_cluster import Cluster, SetupError, connect_nbd, run_isolated, wait_until

CASE = get_option("--case", "smaller")
IS_CONTROL = "--control" in sys.argv
SERVER_SIZES = {
    "smaller": ["128M", "104M"] * 3,
    "uneven": ["128M"] * 6,
    "domain": ["256M", "64M"] * 2,
}[CASE]
STALL_SECONDS = 30


class UnevenCluster(Cluster):
    def describe_server(self, machine, failure_domain=None):
        self.server_size = "128M" if IS_CONTROL else SERVER_SIZES[machine]
        return super().describe_server(machine, failure_domain)


def fill_pool(cluster, handle):
    """Writes the stripes up to the data limit, and returns their offsets."""
    offsets, count = list(range(0, handle.get_size(), STRIPE_BYTES)), 0
    if CASE == "uneven" and not IS_CONTROL:
        random.shuffle(offsets)
    for _ in range(4):
        try:
            while count < len(offsets):
                handle.pwrite(b"a" * STRIPE_BYTES, offsets[count])
                count += 1
                time.sleep(0.003)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
        time.sleep(3)
        if not wait_until(lambda: cluster.get_status()["moving_groups"] == 0, 40):
            raise SetupError("groups are still moving after 40 s")
    return offsets[:count]


def main(directory):
    domains = "aabb" if CASE == "domain" else None
    cluster = UnevenCluster(directory, range(len(SERVER_SIZES)), domains)
    handle = connect_nbd(cluster.create_disk("disk", "48M" if domains else "8G", "host-0"))
    offsets = fill_pool(cluster, handle)
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    if not cluster.get_status()["has_rebuild_space"]:
        raise SetupError("has_rebuild_space is false before the fault")
    cluster.kill_node("server-0")
    time.sleep(20)
    for offset in offsets:
        start_write(handle, b"b" * STRIPE_BYTES, offset)
        poll_requests(handle, STALL_SECONDS)
        if handle.aio_in_flight():
            break
    degraded_count = cluster.get_status()["degraded_groups"]
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    print(
        f"expected a complete rebuild and no stall, got {degraded_count} degraded groups and"
        f" {handle.aio_in_flight()} overwrites without a reply after {STALL_SECONDS} s"
    )
    return int(degraded_count > 0 or handle.aio_in_flight() > 0)


run_isolated(main)
