#!/usr/bin/python3
"""An accepted `server drain` or `server add` lowers the data limit
below the stored data (O20, O21).

New writes get ENOSPC and a recoverable disk is purged. --control leaves the command out.
drain: 4 servers, 52% full (limit 71%).
add-to-domain: 2 domains of 2 servers, 41% full (limit 47%), plus an equal one.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster
from pool_steps import MIB, add_server, create_filled_disk, measure_writes, wait_until_settled

CASES = {
    "drain": (dict(servers=4), 0.52),
    "add-to-domain": (dict(servers=4, failure_domains=2), 0.41),
}


def run_test(arguments):
    options, used_share = CASES[arguments.case]
    with Cluster(server_size="256M", **options) as cluster:
        filled_mib = int(cluster.get_status()["capacity_bytes"] * used_share / 2 / MIB) - 2
        create_filled_disk(cluster, "deleted", 2).close()
        cluster.run("disk", "detach", "deleted")
        client = create_filled_disk(cluster, "live", filled_mib)
        cluster.run("disk", "delete", "deleted")
        time.sleep(7)
        assert cluster.get_status()["health"] == "ok", cluster.get_status()["problems"]
        assert len(cluster.run_json("disk", "list-deleted")) == 1
        if arguments.control:
            pass
        elif arguments.case == "drain":
            result = cluster.run("server", "drain", "server-3", "--wait", check=False)
            if "the remaining servers hold only" in result.stderr:
                return False, "expected a refused drain, got that"
            assert result.returncode == 0, result.stderr
        else:
            add_server(
                cluster, "server-9", "256M", "domain-0" if "failure_domains" in options else None
            )
        time.sleep(2.5)
        early = measure_writes(client, 2048, 2049, 2)
        wait_until_settled(cluster)
        time.sleep(35)
        late = measure_writes(client, 2050, 2052, 2)
        deleted_count = len(cluster.run_json("disk", "list-deleted"))
        print(
            cluster.run("status").stdout, cluster.run("event", "list", "--disk", "deleted").stdout
        )
        return (
            bool(early[1] or late[1] or not deleted_count),
            (
                f"expected no ENOSPC and 1 recoverable disk, got {early[1]} errors in"
                f" {early[0]} writes, {late[1]} in {late[0]} 35 s after the last move, and"
                f" {deleted_count} recoverable disks"
            ),
        )


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--case", choices=CASES, default="drain")
)
