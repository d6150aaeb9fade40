"""A pool of release 0.2.1 changes its version one node at a time, under NBD and vhost-user load."""

import contextlib
import time

import pytest
from console_guest import ConsoleGuest, list_vhost_user_options
from local_cluster import FLOWDISK, RELEASED_PROGRAM, wait_until
from qemu_workload import QemuWorkload
from stored_metadata import lower_pool_version, read_map
from test_malformed_input import STOPPED_HOST, connect_as_stopped_host
from test_upgrade import CURRENT_POOL_VERSION, read_catalog, restart_node, write_detached_disk
from test_vhost_user_guests import initramfs  # noqa: F401
from test_vms import directory  # noqa: F401
from verified_workload import VerifiedWorkload, verify_contents, write_random_contents
from wire_client import CONTROL_TYPE, get_message_class

NODE_NAMES = "manager-0 coordinator-0 server-0 server-1 server-2 host-0 host-1".split()
RELEASED_POOL_VERSION = 3


def start_released_cluster(start_cluster, **options):
    return start_cluster(
        program=RELEASED_PROGRAM, servers=3, managers=1, coordinators=1, etcd=1, **options
    )


def test_pool_is_upgraded_rolled_back_and_finalized_without_a_failed_request(
    start_cluster, directory, initramfs  # noqa: F811
):
    cluster = start_released_cluster(start_cluster)
    cluster.run("policy", "create", "bronze", limit=5000)
    detached_contents = write_detached_disk(cluster)
    uris = {name: cluster.create_attached_disk(name, host=name) for name in ("host-0", "host-1")}
    cluster.run("disk", "create", "vm", size="64M")
    guest_options = list_vhost_user_options(cluster.attach_disk("vm", protocol="vhost-user"))
    catalog = read_catalog(cluster)
    cluster.control("cut-path", "host-1", path="all", mode="reset")
    with contextlib.ExitStack() as stack:
        guest = stack.enter_context(ConsoleGuest(directory / "vm", initramfs, *guest_options))
        workloads = [
            stack.enter_context(QemuWorkload(uri, cluster.directory / f"{name}.sock"))
            for name, uri in uris.items()
        ]
        guest.start_load()

        def switch_nodes(program, names):
            cluster.program = program
            for name in names:
                restart_node(cluster, name)
                for workload in workloads:
                    workload.wait_for_progress()
            guest.wait_for_progress()

        switch_nodes(FLOWDISK, NODE_NAMES)
        switch_nodes(RELEASED_PROGRAM, reversed(NODE_NAMES))
        switch_nodes(FLOWDISK, NODE_NAMES)
        assert read_map(cluster).pool_version == RELEASED_POOL_VERSION
        cluster.run("upgrade", "finalize")
        assert read_map(cluster).pool_version == CURRENT_POOL_VERSION
        switch_nodes(FLOWDISK, ["server-1", "host-0"])
        guest.stop_load()
    assert read_catalog(cluster) == catalog
    cluster.control("kill", "server-0")
    for uri, workload in zip(uris.values(), workloads):
        verify_contents(uri, workload.expected)
    verify_contents(cluster.attach_disk("detached", host="host-1"), detached_contents)


def upgrade_other_nodes(cluster, name):
    cluster.program = FLOWDISK
    for other_name in NODE_NAMES:
        if other_name != name:
            restart_node(cluster, other_name)


def miss_finalization(cluster, name):
    """Starts the released program of `name` in the finalized pool, until status reports that."""
    cluster.control("stop", name)
    cluster.run("upgrade", "finalize", force=True)
    cluster.program = RELEASED_PROGRAM
    cluster.control("start", name)
    cluster.program = FLOWDISK

    def is_upgrade_requested():
        problems = cluster.get_status()["problems"]
        return any(line.startswith(name) and "upgrade at once" in line for line in problems)

    wait_until(is_upgrade_requested, f"status asks for the upgrade of {name}", 30)


@pytest.mark.parametrize("name", ["server-1", "coordinator-0", "host-1"])
def test_node_that_missed_the_finalization_works_after_its_upgrade(start_cluster, name):
    cluster = start_released_cluster(start_cluster)
    uri = cluster.create_attached_disk("data", host="host-1")
    cluster.control("cut-path", "host-1", path="all", mode="reset")
    with QemuWorkload(uri, cluster.directory / "data.sock") as workload:
        upgrade_other_nodes(cluster, name)
        miss_finalization(cluster, name)
        if name.startswith("server"):
            assert cluster.run_json("server", "show", name)["state"] == "down"
            workload.wait_for_progress()
        restart_node(cluster, name)
        workload.wait_for_progress()
        assert len(cluster.get_status()["versions"]) == 1
    cluster.control("kill", "server-0")
    verify_contents(uri, workload.expected)


def test_manager_that_missed_the_finalization_leads_only_after_its_upgrade(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers=3, managers=2, coordinators=1, etcd=1)
    upgrade_other_nodes(cluster, "manager-1")
    miss_finalization(cluster, "manager-1")
    cluster.control("stop", "manager-0")
    # This is twice the election timeout.
    time.sleep(4)
    cluster.control("start", "manager-0")
    assert cluster.get_status()["leader"] == "manager-0"
    restart_node(cluster, "manager-1")
    cluster.control("stop", "manager-0")
    assert cluster.get_status()["leader"] == "manager-1"


@pytest.mark.parametrize("pool_version", [1, RELEASED_POOL_VERSION])
def test_second_host_that_missed_the_finalization_takes_over(start_cluster, pool_version):
    cluster = start_released_cluster(start_cluster)
    if pool_version != RELEASED_POOL_VERSION:
        lower_pool_version(cluster, pool_version)
    source_uri = cluster.create_attached_disk("data")
    destination_uri = cluster.attach_disk("data", "host-1", migrate=True)
    upgrade_other_nodes(cluster, "host-1")
    miss_finalization(cluster, "host-1")
    contents = write_random_contents(source_uri)
    restart_node(cluster, "host-1")
    verify_contents(destination_uri, contents)
    with VerifiedWorkload(destination_uri) as workload:
        cluster.run("disk", "detach", "data", host="host-0")
        workload.wait_for_progress()


def test_status_asks_for_the_upgrade_of_each_version_that_cannot_run_in_the_pool(start_cluster):
    cluster = start_released_cluster(start_cluster)
    upgrade_other_nodes(cluster, STOPPED_HOST)
    cluster.control("stop", STOPPED_HOST)

    def list_problems(version):
        """Reports `version` on a new connection, because the leader closes a silent one."""
        client = connect_as_stopped_host(cluster, "manager-0")
        with client.connection, client.reader:
            client.receive_frame(CONTROL_TYPE)
            report = get_message_class("ControlMessage")(node_report={"version": version})
            client.send_frame(CONTROL_TYPE, report.SerializeToString())
            prefix = f"{STOPPED_HOST}: version {version},"
            return [line for line in cluster.get_status()["problems"] if line.startswith(prefix)]

    def is_upgrade_requested(version):
        [problem] = wait_until(lambda: list_problems(version), f"status names {version}", 30)
        return "upgrade at once" in problem

    versions = ["0.1.0", "0.2.0", "0.2.1", "0.99.0"]
    assert list(filter(is_upgrade_requested, versions)) == versions[:2]
    wait_until(lambda: cluster.get_status()["hosts_connected"] == 1, "the connection ends")
    cluster.run("upgrade", "finalize", force=True)
    assert list(filter(is_upgrade_requested, versions)) == versions[:3]
