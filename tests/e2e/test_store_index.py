"""Pools whose stores keep their index on the device."""

import struct

from local_cluster import Cluster, wait_until
from verified_workload import VerifiedWorkload

POOL_OPTIONS = {"servers": 3, "server_size": "128M", "server_iops": 0, "managers": 1, "etcd": 1}


def read_superblock(cluster: Cluster, server: str) -> tuple[int, int]:
    """Returns the format version and the sequence of the checkpoint's last commit."""
    with (cluster.get_state_directory(server) / "device").open("rb") as device:
        return struct.unpack("<12xI40xQ", device.read(64))


def wait_for_checkpoints(cluster: Cluster, servers: list[str]) -> None:
    """Returns once each of servers has published a further checkpoint of format 2."""
    initial_ends = {server: read_superblock(cluster, server)[1] for server in servers}
    for server in servers:
        wait_until(
            lambda: read_superblock(cluster, server) > (2, initial_ends[server]),
            f"{server} writes a checkpoint of format 2",
        )


def test_second_format_keeps_all_writes_through_kills_and_a_rebuild(start_cluster) -> None:
    cluster = start_cluster(**POOL_OPTIONS)
    servers = cluster.list_node_names("server")
    with VerifiedWorkload(cluster.create_attached_disk("a")) as workload:
        for action, victims in (("kill", servers[:1]), ("kill", servers), ("wipe", servers[1:2])):
            wait_for_checkpoints(cluster, servers)
            cluster.control(action, *victims)
            if victims != servers:
                workload.wait_for_progress()
            cluster.control("start", *victims)
            workload.wait_for_progress()
            cluster.wait_until_ready()
        wait_for_checkpoints(cluster, servers)
