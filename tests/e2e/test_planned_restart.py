"""SIGTERM to a server starts no rebuild, and its return costs what it has missed."""

import random
import re
from collections.abc import Callable

from local_cluster import Cluster, connect_nbd, wait_until
from verified_workload import (
    BLOCK_BYTES,
    VerifiedWorkload,
    verify_contents,
    write_random_contents,
)

MISSED_BLOCK_COUNT = 100


def sum_copied_bytes(cluster: Cluster) -> int:
    """Returns what the servers' processes, earlier ones included, have fetched from their peers."""
    byte_count = 0
    for name in cluster.list_node_names("server"):
        for log in cluster.get_log_path(name).read_text().split("started as server"):
            byte_count += max(map(int, re.findall(r"has copied (\d+) bytes", log)), default=0)
    return byte_count


def stop_server(cluster: Cluster, name: str) -> None:
    with cluster.expect_log_message(name, "leaving for a planned restart"):
        cluster.control("stop", name, planned=True)


def start_server(cluster: Cluster, name: str) -> None:
    with cluster.expect_log_message(name, "no group is left to synchronize"):
        cluster.control("start", name)
    cluster.wait_until_ready()


def test_each_server_restarts_at_the_cost_of_its_missed_writes(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    uri = cluster.create_attached_disk("data")
    contents = write_random_contents(uri)
    for name in cluster.list_node_names("server"):
        cluster.wait_until_ready()
        previous_bytes = sum_copied_bytes(cluster)
        stop_server(cluster, name)
        with connect_nbd(uri) as handle:
            for offset in random.sample(range(0, len(contents), BLOCK_BYTES), MISSED_BLOCK_COUNT):
                block = contents[offset : offset + BLOCK_BYTES] = random.randbytes(BLOCK_BYTES)
                handle.pwrite(block, offset)
        wait_until(lambda: cluster.get_status()["servers_up"] == 2, "status shows the leave")
        assert cluster.get_status()["rebuild"] is None
        start_server(cluster, name)
        assert 0 < sum_copied_bytes(cluster) - previous_bytes <= MISSED_BLOCK_COUNT * BLOCK_BYTES

    # The last server to return is then the only copy of a third of the groups.
    cluster.control("wipe", "server-0")
    verify_contents(uri, contents)


def test_a_server_that_stays_away_is_rebuilt_after_the_timeout(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(servers=3, managers=1, etcd=1, set="pool.leave_timeout_minutes=0.05")
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        stop_server(cluster, "server-1")

        def is_rebuilt() -> bool:
            status = cluster.get_status()
            return status["servers_up"] == 2 and status["degraded_groups"] == 0

        wait_until(is_rebuilt, "the rebuild ends")
        assert "exceeded the timeout of 3 s" in cluster.run("status").stdout
