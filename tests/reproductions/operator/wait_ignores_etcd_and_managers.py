#!/usr/bin/python3
"""`flowdisk wait` succeeds while an etcd member and a manager are down (O7, O18).

It is the only check in the documented rolling restart, which begins with the etcd members. If one
does not come back, `wait` approves the restart of the next, which ends the quorum.

--control starts both nodes again.
"""

from agent_pool import run_main
from operator_pool import Cluster, wait_until

STOPPED_NODES = ["etcd-0", "manager-0"]


def list_disconnected_nodes(cluster):
    return sorted(
        node["name"] for node in cluster.run_json("node", "list") if not node["connected"]
    )


def run_test(arguments):
    with Cluster(etcd=3, managers=3) as cluster:
        cluster.control("stop", *STOPPED_NODES)
        wait_until(lambda: list_disconnected_nodes(cluster) == STOPPED_NODES, "both nodes are down")
        if arguments.control:
            cluster.control("start", *STOPPED_NODES)
            wait_until(lambda: not list_disconnected_nodes(cluster), "both nodes are connected")
        exit_status = cluster.run("wait", "--timeout", 10, check=False).returncode
        names = list_disconnected_nodes(cluster)
        return (
            exit_status == 0 and bool(names),
            (
                "expected 'flowdisk wait' to succeed only with every node connected, got exit"
                f" status {exit_status} with the disconnected nodes {names}"
            ),
        )


run_main(run_test, __doc__)
