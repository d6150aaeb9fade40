#!/usr/bin/python3
"""A restart without one large server lowers the data limit, and purges deleted disks (S7, O25).

Two servers have twice the size of the other two, and the pool is at 75% of its data limit. After a
power loss, one large server starts 15 s late. The others know its capacity only from its
heartbeats, so they assume the mean, which lowers the other large server's limit by 29%.

--control starts all servers together.
"""

import re
import time

from agent_pool import run_main
from operator_pool import Cluster, poll_until
from pool_steps import MIB, create_filled_disk, wait_until_settled

LARGE_SERVERS = ["server-2", "server-3"]
DELETED_MIB = 16
LIMIT_SHARE = 0.75
START_DELAY_SECONDS = 15


def enlarge_servers(cluster):
    path = cluster.directory / "cluster.toml"
    for server in LARGE_SERVERS:
        pattern = rf'(name = "{server}"\n.*?size = )\d+'
        path.write_text(re.sub(pattern, rf"\g<1>{512 * MIB}", path.read_text(), 1, re.DOTALL))
        cluster.run("config", "generate", path, "--output", cluster.directory)
        cluster.control("wipe", server)
        cluster.control("start", server)
        wait_until_settled(cluster)


def run_test(arguments):
    with Cluster(servers=4, hosts=1, server_size="256M", server_iops=0) as cluster:
        enlarge_servers(cluster)
        filled_mib = int(cluster.get_status()["free_bytes"] * LIMIT_SHARE / 2 / MIB) - DELETED_MIB
        create_filled_disk(cluster, "deleted", DELETED_MIB).close()
        cluster.run("disk", "detach", "deleted")
        client = create_filled_disk(cluster, "live", 0)
        for index in range(filled_mib):
            client.write_data(index * MIB, b"A" * MIB)
            # Gives the balancer time to move groups off the small servers.
            time.sleep(0.1 if index > filled_mib * 0.7 else 0)
        wait_until_settled(cluster)
        cluster.run("disk", "delete", "deleted")
        time.sleep(8)
        print(cluster.run("status").stdout, cluster.run("server", "list").stdout)
        if cluster.get_status()["health"] != "ok" or not cluster.run_json("disk", "list-deleted"):
            raise RuntimeError("the pool is nearly full before the restart")

        servers = cluster.list_names("server", "servers")
        cluster.control("kill", "manager-0", "etcd-0", *servers)
        cluster.control("start", "etcd-0", "manager-0", *servers[: 4 if arguments.control else 3])
        poll_until(lambda: not cluster.run_json("disk", "list-deleted"), START_DELAY_SECONDS)
        print(cluster.run("status").stdout, cluster.run("server", "list").stdout)
        cluster.control("start", *servers)
        wait_until_settled(cluster)
        print(cluster.run("event", "list", "--disk", "deleted").stdout)
        is_purged = cluster.run("disk", "recover", "deleted", check=False).returncode != 0
        return is_purged, (
            f"expected a recoverable disk, got a {'purged' if is_purged else 'recoverable'} one"
        )


run_main(run_test, __doc__)
