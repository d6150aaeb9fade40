"""The eviction of a slow server in a pool whose other nodes are of release 0.2.1."""

from local_cluster import FLOWDISK, RELEASED_PROGRAM, wait_until
from qemu_workload import QemuWorkload
from test_upgrade import restart_node
from verified_workload import verify_contents

HOME_GROUP_COUNT = 240


def test_released_nodes_follow_the_eviction_of_a_slow_server(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, server_iops=20000)
    uri = cluster.create_attached_disk("data", reservation=500)
    cluster.program = FLOWDISK
    for name in ("server-1", "server-2", "server-3"):
        restart_node(cluster, name)

    def show_server():
        return cluster.run_json("server", "show", "server-1")

    def has_home_groups():
        return show_server()["group_count"] == HOME_GROUP_COUNT

    wait_until(has_home_groups, "the substitutes have left")
    with QemuWorkload(uri, cluster.directory / "data.sock") as workload:
        cluster.control("slow", "server-1", speed=0.01)
        wait_until(lambda: show_server()["state"] == "down", "server-1 is evicted")
        assert "its device is too slow" in show_server()["problem"]
        workload.wait_for_progress()
        # The released manager commits a map.
        cluster.run("server", "update", "server-2")
        workload.wait_for_progress()
        assert show_server()["state"] == "down"
        cluster.control("slow", "server-1", speed=1)
        cluster.program = RELEASED_PROGRAM
        wait_until(has_home_groups, "server-1 has its groups again")
        cluster.run("wait", timeout=120)
        restart_node(cluster, "server-0")
        workload.wait_for_progress()
    cluster.control("kill", "server-2")
    verify_contents(uri, workload.expected)
