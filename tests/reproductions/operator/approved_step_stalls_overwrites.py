#!/usr/bin/python3
"""Overwrites wait without bound after a step that the manager approved (O11, O21, B3).

can-stop: 4 servers, 60% full, one has failed and is rebuilt; stop a server with CAN STOP yes.
drain: 2 domains of 3 servers, 41% full; drain two servers of one domain, one after the other.
--control leaves the last step out.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, wait_until
from pool_steps import MIB, create_filled_disk, measure_writes

CASES = {"can-stop": (dict(servers=4), 0.60), "drain": (dict(servers=6, failure_domains=2), 0.41)}


def run_test(arguments):
    options, used_share = CASES[arguments.case]
    with Cluster(server_size="256M", **options) as cluster:
        filled_mib = int(cluster.get_status()["capacity_bytes"] * used_share / 2 / MIB)
        client = create_filled_disk(cluster, "live", filled_mib)
        time.sleep(2)
        if arguments.case == "can-stop":
            cluster.control("kill", "server-3")
            wait_until(
                lambda: (status := cluster.get_status())["servers_up"] == 3
                and status["degraded_groups"] == 0,
                "the rebuild",
                120,
            )
            print(cluster.run("server", "list").stdout, cluster.run("status").stdout)
            if not cluster.run_json("server", "show", "server-2")["can_stop"]:
                return False, "expected CAN STOP no, got that"
            if not arguments.control:
                cluster.control("stop", "server-2")
        else:
            cluster.run("server", "drain", "server-0", "--wait", "--allow-overcommit")
            time.sleep(35)
            if (
                not arguments.control
                and cluster.run("server", "drain", "server-2", check=False).returncode
            ):
                return False, "expected a refused drain, got that"
        write_count, error_count, longest_wait = measure_writes(client, 0, filled_mib, 60)
        print(cluster.run("server", "list").stdout, cluster.run("status").stdout)
        return (
            longest_wait > 10 or error_count > 0,
            (
                f"expected no overwrite to fail or wait over 10 s, got {error_count} errors in "
                f"{write_count} and a longest wait of {longest_wait:.1f} s (the timeout is 30 s)"
            ),
        )


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--case", choices=CASES, default="drain")
)
