"""Pools of the releases after 0.1.0 are upgraded one node at a time under verified load."""

import contextlib

import pytest
from local_cluster import FLOWDISK, REPOSITORY, wait_until
from qemu_workload import QemuWorkload
from test_upgrade import read_catalog, restart_node, write_detached_disk
from verified_workload import verify_contents

NODE_NAMES = "manager-0 coordinator-0 server-0 server-1 server-2 host-0 host-1".split()


@pytest.mark.parametrize("release", ["d64d0fd", "88abd4d"])
def test_pool_is_upgraded_and_rolled_back_without_a_failed_request(start_cluster, release):
    released_program = REPOSITORY / f"build/release-{release}/flowdisk"
    cluster = start_cluster(program=released_program, servers=3, managers=1, coordinators=1, etcd=1)
    cluster.run("policy", "create", "bronze", limit=5000)
    detached_contents = write_detached_disk(cluster)
    uris = {name: cluster.create_attached_disk(name, host=name) for name in ("host-0", "host-1")}
    catalog = read_catalog(cluster)
    cluster.control("cut-path", "host-1", path="all", mode="reset")
    with contextlib.ExitStack() as stack:
        workloads = [
            stack.enter_context(QemuWorkload(uri, cluster.directory / f"{name}.sock"))
            for name, uri in uris.items()
        ]
        for program in (FLOWDISK, released_program, FLOWDISK):
            cluster.program = program
            for name in NODE_NAMES if program == FLOWDISK else reversed(NODE_NAMES):
                restart_node(cluster, name)
                for workload in workloads:
                    workload.wait_for_progress()
    assert read_catalog(cluster) == catalog
    cluster.control("kill", "server-0")
    for uri, workload in zip(uris.values(), workloads):
        verify_contents(uri, workload.expected)
    verify_contents(cluster.attach_disk("detached", host="host-1"), detached_contents)


def test_pool_with_shed_groups_is_upgraded_without_a_failed_request(start_cluster):
    released_program = REPOSITORY / "build/release-d64d0fd/flowdisk"
    cluster = start_cluster(
        program=released_program, servers=3, managers=1, coordinators=1, etcd=1, server_iops=2000
    )
    uri = cluster.create_attached_disk("data", reservation=1500)

    def count_groups():
        return cluster.run_json("server", "show", "server-2")["group_count"]

    home_count = count_groups()
    with QemuWorkload(uri, cluster.directory / "data.sock") as workload:
        with cluster.expect_log_message("server-2", "shedding groups"):
            cluster.control("slow", "server-2", speed=0.02)
        wait_until(lambda: count_groups() < home_count, "server-2 leaves groups")
        cluster.program = FLOWDISK
        for name in NODE_NAMES:
            cluster.control("stop", name)
            with cluster.expect_log_message(name, "this server is up" if "server" in name else ""):
                cluster.control("start", name)
            workload.wait_for_progress()
        cluster.control("slow", "server-2", speed=1)
        cluster.run("wait", timeout=120)
        wait_until(lambda: count_groups() == home_count, "server-2 has its groups again")
        workload.wait_for_progress()
    cluster.control("kill", "server-0")
    verify_contents(uri, workload.expected)
