#!/usr/bin/python3
"""S5, S7: after one loss, a small substitute stays full while a large server has room.

Each of two failure domains has a server of 256 MiB and one of 64 MiB, and the pool is at 61% of its
data limit. The first large server is killed. A server that stays over 90% for 10 minutes also
purges the deleted disks.

--control has equal servers. With --late, the rebuild fits, and new data then fills the substitute.
"""

import json
import sys
import time

import nbd

from local_pool import MIB, STRIPE_BYTES
from namespace_cluster import Cluster, SetupError, connect_nbd, run_isolated, wait_until


class UnevenCluster(Cluster):
    def describe_server(self, machine, failure_domain=None):
        self.server_size = "128M" if "--control" in sys.argv else ["256M", "64M"][machine % 2]
        return super().describe_server(machine, failure_domain)


def write_stripes(handle, start, end, interval_seconds=0.01):
    """Returns the number of writes that got ENOSPC."""
    refusal_count = 0
    for offset in range(start, end, STRIPE_BYTES):
        try:
            handle.pwrite(b"a" * STRIPE_BYTES, offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            refusal_count += 1
        time.sleep(interval_seconds)
    return refusal_count


def wait_for_groups(cluster, server_count):
    def is_settled():
        status = cluster.get_status()
        counts = [status[key] for key in ("servers_up", "degraded_groups", "moving_groups")]
        return counts == [server_count, 0, 0]

    if not wait_until(is_settled, 60):
        raise SetupError("groups are still degraded or moving after 60 s")


def get_max_used_share(cluster):
    servers = json.loads(cluster.run_cli("server", "list", "--json"))
    return max(server["used_bytes"] / server["capacity_bytes"] for server in servers[1:])


def main(directory):
    cluster = UnevenCluster(directory, range(4), "aabb")
    handle = connect_nbd(cluster.create_disk("disk", "1G", "host-0"))
    is_late = "--late" in sys.argv
    initial_mib = 38 if is_late else 48
    if not wait_until(lambda: write_stripes(handle, 0, initial_mib * MIB) == 0, 60):
        raise SetupError(f"the pool refuses {initial_mib} MiB")
    wait_for_groups(cluster, 4)
    cluster.kill_node("server-0")
    wait_for_groups(cluster, 3)
    if is_late:
        # The last 1% of the small server takes 3 s to fill. On a real one it takes minutes.
        refusal_count = write_stripes(handle, initial_mib * MIB, 44 * MIB, interval_seconds=0.5)
        print(cluster.run_cli("server", "list"))
        print(f"expected no ENOSPC, got {refusal_count} refused writes")
        return int(refusal_count > 0)
    # A server drops a group 30 s after its move.
    time.sleep(5)
    has_room = wait_until(lambda: get_max_used_share(cluster) < 0.9, 45)
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    refusal_count = write_stripes(handle, 48 * MIB, 52 * MIB)
    print(
        f"expected all servers under 90% and no ENOSPC, got {'none' if has_room else 'one'} over"
        f" 90% and {refusal_count} refused writes"
    )
    return int(not has_room or refusal_count > 0)


run_isolated(main)
