"""The upgrade of a pool of release 0.2.1, one node at a time, while its disks are in use.

scripts/test builds the released program. FLOWDISK_RELEASED_PROGRAM names another copy of it."""

import contextlib

import pytest
from local_cluster import FLOWDISK, RELEASED_PROGRAM, connect_nbd, connect_tls, wait_until
from qemu_workload import QemuWorkload
from stored_metadata import lower_pool_version, read_map
from verified_workload import verify_contents, write_random_contents
from wire_client import WireClient

NODE_ORDERS = {
    "documented": "etcd-0 etcd-1 etcd-2 manager-0 manager-1 coordinator-0 "
    "server-0 server-1 server-2 server-3 host-0 host-1",
    "hosts_first": "host-1 host-0 server-3 server-0 etcd-2 server-2 server-1 "
    "coordinator-0 manager-1 etcd-0 manager-0 etcd-1",
}
RELEASED_VERSION = "0.2.1"
CURRENT_POOL_VERSION = 4
CATALOG_FIELDS = ("name", "size_bytes", "host", "policy", "reservation", "limit", "weight")


def move_to_second_machine(cluster, names):
    """Gives the servers another loopback address."""
    cluster_file = cluster.directory / "cluster.toml"
    text = cluster_file.read_text()
    for name in names:
        for address in cluster.run_json("server", "show", name)["addresses"]:
            host, port = address.split(":")
            network, _, number = host.rpartition(".")
            text = text.replace(address, f"{network}.{int(number) % 254 + 1}:{port}")
    cluster_file.write_text(text)
    cluster.run("config", "generate", cluster_file, output=cluster.directory)
    cluster.control("stop", *names)
    for name in names:
        cluster.run("server", "update", name)
    cluster.control("start", *names)
    cluster.wait_until_ready()


def count_groups_on_one_address(cluster):
    """Replaces `colocated_groups` of the status, which knows that all servers share a kernel."""
    context = cluster.create_tls_context("host-0")
    with connect_tls(cluster, "servers", "address", context) as connection:
        pool_map = WireClient(connection).fetch_map()
    assert pool_map.groups
    hosts = [server.addresses[0].partition(":")[0] for server in pool_map.servers]
    return sum(
        len({hosts[member.server] for member in group.members if member.state == member.COMPLETE})
        < 2
        for group in pool_map.groups
    )


def write_detached_disk(cluster):
    """Returns the contents of the disk "detached", which has a trimmed range."""
    uri = cluster.create_attached_disk("detached", policy="bronze")
    contents = write_random_contents(uri, 8 << 20)
    with connect_nbd(uri) as handle:
        handle.trim(1 << 20, 1536)
    contents[1536 : 1536 + (1 << 20)] = bytes(1 << 20)
    cluster.run("disk", "detach", "detached")
    return contents


def read_catalog(cluster):
    disks = cluster.run_json("disk", "list")
    return [{field: disk[field] for field in CATALOG_FIELDS} for disk in disks]


def restart_node(cluster, name):
    cluster.control("stop", name)
    # Until then, the status may describe the server's previous process.
    pattern = "this server is up" if name.startswith("server") else ""
    with cluster.expect_log_message(name, pattern):
        cluster.control("start", name)
    cluster.run("wait", timeout=120)


@pytest.mark.parametrize("order", NODE_ORDERS)
def test_released_pool_is_upgraded_without_a_failed_request(start_cluster, order):
    assert RELEASED_PROGRAM.exists(), f"run 'scripts/test e2e', which builds {RELEASED_PROGRAM}"
    cluster = start_cluster(program=RELEASED_PROGRAM, managers=2, coordinators=1)
    assert sorted(NODE_ORDERS[order].split()) == sorted(cluster.list_node_names())
    move_to_second_machine(cluster, ["server-2", "server-3"])
    cluster.run("policy", "create", "bronze", limit=5000)
    detached_contents = write_detached_disk(cluster)
    uris = {
        "direct": cluster.create_attached_disk("direct", reservation=500, limit=3000),
        "redirected": cluster.create_attached_disk("redirected", host="host-1", policy="bronze"),
    }
    catalog = read_catalog(cluster)
    cluster.control("cut-path", "host-1", path="all", mode="reset")

    with contextlib.ExitStack() as stack:
        workloads = [
            stack.enter_context(QemuWorkload(uri, cluster.directory / f"{name}.sock"))
            for name, uri in uris.items()
        ]
        cluster.program = FLOWDISK
        # The hosts restart again, from the state file that the new program has written.
        for name in NODE_ORDERS[order].split() + ["host-0", "host-1"]:
            restart_node(cluster, name)
            for workload in workloads:
                workload.wait_for_progress()
        for node in cluster.list_nodes():
            assert node["role"] == "etcd" or FLOWDISK.samefile(f"/proc/{node['pid']}/exe")
        wait_until(lambda: count_groups_on_one_address(cluster) == 0, "copies are separated")
        cluster.run("upgrade", "finalize")
        assert read_map(cluster).pool_version == CURRENT_POOL_VERSION
        for workload in workloads:
            workload.wait_for_progress()
    assert read_catalog(cluster) == catalog

    # Each machine now has a whole copy, which survives a restart of the pool.
    keys = {path: path.read_bytes() for path in cluster.directory.rglob("*.key")}
    cluster.control("down")
    cluster.control("up")
    assert {path: path.read_bytes() for path in keys} == keys
    cluster.wait_until_ready()
    cluster.control("wipe", "server-0", "server-1")
    for uri, workload in zip(uris.values(), workloads):
        verify_contents(uri, workload.expected)
    verify_contents(cluster.attach_disk("detached", host="host-1"), detached_contents)


def get_refusal(cluster, *arguments, **options):
    result = cluster.run(*arguments, check=False, **options)
    assert result.returncode == 1, result
    return result.stderr


def test_every_node_returns_to_the_released_program_until_the_upgrade_is_finalized(start_cluster):
    cluster = start_cluster(
        program=RELEASED_PROGRAM, servers=3, hosts=1, managers=2, coordinators=1, etcd=1
    )
    # The pool has run no finalization since release 0.1.0.
    lower_pool_version(cluster, 1)
    names = [
        "manager-0",
        "manager-1",
        "coordinator-0",
        "server-0",
        "server-1",
        "server-2",
        "host-0",
    ]

    def switch_nodes(program, node_names):
        cluster.program = program
        for name in node_names:
            restart_node(cluster, name)
            for workload in workloads.values():
                workload.wait_for_progress()

    with contextlib.ExitStack() as stack:
        workloads = {}

        def start_workload(name):
            uri = cluster.create_attached_disk(name)
            workload = QemuWorkload(uri, cluster.directory / f"{name}.sock")
            workloads[uri] = stack.enter_context(workload)

        start_workload("before")
        switch_nodes(FLOWDISK, names[:1])
        cluster.control("stop", "manager-1")
        wait_until(lambda: cluster.get_status()["leader"] == "manager-0", "manager-0 leads")
        cluster.program = RELEASED_PROGRAM
        cluster.control("start", "manager-1")
        cluster.program = FLOWDISK
        wait_until(lambda: cluster.get_status()["versions"].get(RELEASED_VERSION) == 6, "versions")
        assert "manager-1, server-0" in " ".join(cluster.get_status()["problems"])
        assert "host-0" in get_refusal(cluster, "upgrade", "finalize", force=True)

        switch_nodes(FLOWDISK, names[1:])
        start_workload("during")
        options = {"host": "host-0", "protocol": "vhost-user"}
        assert "upgrade finalize" in get_refusal(cluster, "disk", "attach", "during", **options)
        assert "not finalized" in cluster.run("status").stdout
        switch_nodes(RELEASED_PROGRAM, reversed(names))
        cluster.run("event", "list")

        switch_nodes(FLOWDISK, names)
        cluster.control("stop", "coordinator-0")
        assert "coordinator-0" in get_refusal(cluster, "upgrade", "finalize")
        cluster.control("start", "coordinator-0")
        cluster.run("upgrade", "finalize")
        status = cluster.get_status()
        assert status["upgrade_finalized"] and list(status["versions"].values()) == [len(names)]
        start_workload("after")
        switch_nodes(FLOWDISK, ["host-0"])
    cluster.control("kill", "server-0")
    for uri, workload in workloads.items():
        verify_contents(uri, workload.expected)
    assert [uri.endswith(("/before.sock", "/during.sock")) for uri in workloads] == [1, 1, 0]


def test_pool_above_the_new_data_limit_accepts_writes_throughout_its_upgrade(start_cluster):
    cluster = start_cluster(
        program=RELEASED_PROGRAM,
        servers=3,
        hosts=1,
        managers=1,
        coordinators=0,
        etcd=1,
        server_size="128M",
    )
    lower_pool_version(cluster, 1)
    uri = cluster.create_attached_disk("data")
    offsets = iter(range(0, 1 << 30, 1 << 20))

    def write_new_data(chunk_count=1):
        with connect_nbd(uri) as handle:
            for _ in range(chunk_count):
                handle.pwrite(b"x" * (1 << 20), next(offsets))

    # With three servers the limit is 63%.
    write_new_data(int(0.72 * cluster.get_status()["capacity_bytes"] / 2) >> 20)
    cluster.program = FLOWDISK
    servers = cluster.list_node_names("server")
    # As in a large pool, a rebuild copies little during a restart.
    cluster.control("slow", *servers, speed=0.02)
    for name in ["manager-0", *servers, "host-0"]:
        restart_node(cluster, name)
        write_new_data()
    # While a server is down, a rebuild would take all the space.
    cluster.control("stop", servers[0])
    wait_until(lambda: (cluster.get_status()["rebuild"] or {}).get("remaining_bytes"), "a rebuild")
    write_new_data()
    cluster.control("start", servers[0])
    cluster.wait_until_ready()
    assert "rebuild_reserve = false" in get_refusal(cluster, "upgrade", "finalize")

    cluster_file = cluster.directory / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text() + "[pool]\nrebuild_reserve = false\n")
    cluster.run("config", "generate", cluster_file, output=cluster.directory)
    for name in ["manager-0", *servers]:
        restart_node(cluster, name)
    cluster.run("upgrade", "finalize")
    write_new_data(4)
