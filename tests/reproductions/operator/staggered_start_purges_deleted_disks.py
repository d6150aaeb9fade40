#!/usr/bin/python3
"""A staggered start of the servers purges recoverable disks in a pool that has room (O25, S7).

Four servers are 59% full, and accept new data up to 71%. After a restart of the pool, two servers
start up to 15 s later than the others. Meanwhile the first two subtract the planned rebuild from
their free_bytes. The manager takes that for a usage above 90%, and purges deleted disks that have
a day of retention left, before the rebuild has used the space.

--control starts all servers together.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, poll_until

MIB = 1 << 20
DELETED_DISK_COUNT = 3
START_DELAY_SECONDS = 15
USED_SHARE = 0.59
PURGE_THRESHOLD = 0.9 * 0.71


def create_written_disk(cluster, name, size_mib):
    cluster.run("disk", "create", name, "--size", f"{size_mib}M")
    client = NbdClient(cluster.attach_disk(name, "host-0"))
    for index in range(size_mib):
        client.write_data(index * MIB, b"A" * MIB)
    client.close()
    cluster.run("disk", "detach", name)


def get_max_used_share(cluster):
    servers = cluster.run_json("server", "list")
    return max(server["used_bytes"] / max(server["capacity_bytes"], 1) for server in servers)


def run_test(arguments):
    with Cluster(servers=4) as cluster:
        capacity_mib = cluster.get_status()["capacity_bytes"] // MIB
        create_written_disk(cluster, "data", int(USED_SHARE * capacity_mib / 2 / 1.02))
        names = [f"deleted-{index}" for index in range(DELETED_DISK_COUNT)]
        for name in names:
            create_written_disk(cluster, name, 1)
            cluster.run("disk", "delete", name)
        time.sleep(3)
        if cluster.get_status()["health"] != "ok":
            raise RuntimeError(f"problems before the restart: {cluster.get_status()['problems']}")

        servers = cluster.list_names("server", "servers")
        # Stands in for the duration of a rebuild with a realistic amount of data.
        cluster.control("slow", *servers, "--speed", 0.05)
        cluster.control("kill", "manager-0", "etcd-0", *servers)
        first_servers = servers if arguments.control else servers[:2]
        cluster.control("start", "etcd-0", "manager-0", *first_servers)
        is_purged = poll_until(
            lambda: len(cluster.run_json("disk", "list-deleted")) < len(names), START_DELAY_SECONDS
        )
        used_share = get_max_used_share(cluster)
        cluster.control("start", *servers)
        cluster.control("slow", *servers, "--speed", 1)
        cluster.run("wait", "--timeout", 120)

        for event in cluster.run_json("event", "list", "--type", "disk_purged"):
            print(event["message"])
        lost_count = sum(
            cluster.run("disk", "recover", name, check=False).returncode != 0 for name in names
        )
        return (
            is_purged and used_share < PURGE_THRESHOLD,
            (
                f"expected all {len(names)} deleted disks to be recoverable, got"
                f" {lost_count} purged;"
                f" {'at the first purge' if is_purged else 'before the last start'}, the fullest"
                f" server was at {used_share:.0%} of its capacity (documented threshold:"
                f" {PURGE_THRESHOLD:.0%})"
            ),
        )


run_main(run_test, __doc__)
