#!/usr/bin/python3
"""An orphan leaves `orphan list` when its copies move to servers that were scanned earlier (O29).

The three devices are replaced in turn after a restore. --control restarts the servers instead.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, wait_until
from pool_steps import wait_until_settled

DISK_COUNT = 12


def run_test(arguments):
    with Cluster() as cluster:
        cluster.back_up_metadata()
        for index in range(DISK_COUNT):
            cluster.run("disk", "create", f"disk-{index}", "--size", "1G")
            client = NbdClient(cluster.attach_disk(f"disk-{index}", "host-0"))
            client.write_data((1 << 30) - 4096, b"\x5a" * 4096)
            if index % 2:
                client.write_data(0, b"\x5a" * (4 << 20))
            client.close()
            cluster.run("disk", "detach", f"disk-{index}")
        time.sleep(2)
        cluster.restore_metadata()
        wait_until(lambda: len(cluster.run_json("orphan", "list")) == DISK_COUNT, "all orphans")
        time.sleep(3)
        for server in cluster.list_names("server", "servers")[: arguments.server_count]:
            cluster.control("stop" if arguments.control else "wipe", server)
            wait_until(
                lambda: (status := cluster.get_status())["servers_up"] == 2
                and status["degraded_groups"] == 0,
                "the rebuild",
            )
            cluster.control("start", server)
            wait_until_settled(cluster)
        time.sleep(15)
        orphans = cluster.run_json("orphan", "list")
        wrong_size_count = sum(orphan["min_size_bytes"] != 1 << 30 for orphan in orphans)
        status = cluster.get_status()
        cluster.control("stop", "manager-0")
        cluster.start_managers()
        wait_until_settled(cluster)
        time.sleep(2)
        return (
            len(orphans) != DISK_COUNT or wrong_size_count > 0,
            (
                f"expected {DISK_COUNT} orphans with a minimum size of 1 GiB, got {len(orphans)}, "
                f"{wrong_size_count} with a smaller size (health {status['health']}); "
                f"{len(cluster.run_json('orphan', 'list'))} after a manager restart"
            ),
        )


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--server-count", type=int, default=3)
)
