"""The procedures of docs/operations.md, under verified load."""

import json
import re
import tomllib
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from verified_workload import VerifiedWorkload, verify_contents, write_random_contents


def get_server(cluster, name):
    return cluster.run_json("server", "show", name)


def wait_until_balanced(cluster):
    def is_balanced():
        status = cluster.get_status()
        return status["ready"] and status["moving_groups"] == 0

    wait_until(is_balanced, "no group is degraded or moving")


def kill_servers(cluster, *names, action="kill"):
    cluster.control(action, *names)
    for name in names:
        wait_until(lambda: get_server(cluster, name)["state"] == "down", f"{name} is down")


def test_add_drain_and_remove_servers(start_cluster):
    cluster = start_cluster(servers=2, managers=1, etcd=1)
    cluster_file = cluster.directory / "cluster.toml"
    address = cluster.load_cluster_file()["etcd"][0]["address"].split(":")[0]
    with VerifiedWorkload(cluster.create_attached_disk("data", reservation=500)):
        with cluster_file.open("a") as output:
            output.write('[[servers]]\nname = "new-{0..1}"\nsize = "1G"\n')
            output.write(f'address = "{address}:2900{{0..1}}"\n')
        cluster.control("up")
        for name in ("new-0", "new-1"):
            cluster.run("server", "add", name)
            wait_until(lambda: get_server(cluster, name)["group_count"] > 0, f"{name} has groups")
        for name in ("server-0", "server-1"):
            assert cluster.run("server", "remove", name, check=False).returncode == 1
            assert "holds 0 groups" in cluster.run("server", "drain", name, wait=True).stdout
            cluster.run("server", "remove", name)
            cluster.control("wipe", name)
        assert [item["name"] for item in cluster.run_json("server", "list")] == ["new-0", "new-1"]
        assert cluster.run("server", "drain", "new-0", check=False).returncode == 1
        wait_until_balanced(cluster)


def test_loss_of_a_failure_domain_keeps_all_data_available(start_cluster):
    cluster = start_cluster(servers=6, failure_domains=3, managers=1, etcd=1)
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        servers = cluster.run_json("server", "list")
        names = [item["name"] for item in servers if item["failure_domain"] == "domain-0"]
        assert len(names) == 2
        kill_servers(cluster, *names, action="wipe")


def test_update_moves_a_server_to_another_address_and_failure_domain(start_cluster):
    cluster = start_cluster(servers=4, failure_domains=4, managers=1, etcd=1)
    cluster_file = cluster.directory / "cluster.toml"
    text = cluster_file.read_text().replace("domain-1", "domain-0")
    for index, address in enumerate(get_server(cluster, "server-1")["addresses"]):
        text = text.replace(address, f"{address.split(':')[0]}:2900{index}")
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        cluster_file.write_text(text)
        result = cluster.run("config", "generate", cluster_file, output=cluster.directory)
        assert "flowdisk server update server-1" in result.stdout
        kill_servers(cluster, "server-1", action="stop")
        cluster.run("server", "update", "server-1")
        cluster.control("start", "server-1")
        wait_until_balanced(cluster)
        kill_servers(cluster, "server-0", "server-1", action="wipe")


def test_undrain_returns_groups_to_a_server(start_cluster):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    group_count = get_server(cluster, "server-0")["group_count"]
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        cluster.run("server", "drain", "server-0", wait=True)
        cluster.run("server", "undrain", "server-0")
        wait_until_balanced(cluster)
    assert get_server(cluster, "server-0")["group_count"] == group_count


def test_rolling_restart_keeps_io_running(start_cluster):
    cluster = start_cluster(servers=3, managers=2, coordinators=1)
    with VerifiedWorkload(cluster.create_attached_disk("data")) as workload:
        for role in ("etcd", "manager", "coordinator", "server"):
            for name in cluster.list_node_names(role):
                if role == "server":
                    kill_servers(cluster, name, action="stop")
                else:
                    cluster.control("stop", name)
                workload.wait_for_progress()
                cluster.control("start", name)
                cluster.run("wait")
    cluster.control("stop", "host-0")
    cluster.control("start", "host-0")
    verify_contents(cluster.attach_disk("data"), workload.expected)


def test_wiped_etcd_members_rejoin_with_the_metadata(start_cluster):
    cluster = start_cluster(servers=2, managers=1)
    cluster.run("disk", "create", "before", size="1G")
    cluster.control("wipe", "etcd-0")
    cluster.control("start", "etcd-0")
    # From here on, a quorum needs the wiped member.
    cluster.control("kill", "etcd-1", "manager-0")
    cluster.control("start", "manager-0")
    cluster.wait_for_data_nodes()
    cluster.run("disk", "create", "after", size="1G")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["after", "before"]


def test_wiped_etcd_member_does_not_help_elect_a_stale_one(start_cluster):
    cluster = start_cluster(servers=2, managers=1)
    cluster.control("kill", "etcd-2", "manager-0")
    cluster.control("start", "manager-0")
    cluster.wait_for_data_nodes()
    cluster.run("disk", "create", "committed", size="1G")
    cluster.control("kill", "etcd-1", "manager-0")
    cluster.control("wipe", "etcd-0")
    cluster.control("start", "etcd-2", "manager-0")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.control, "start", "etcd-0")
        log_path = cluster.get_log_path("etcd-0")
        wait_until(lambda: "on etcd-2" in log_path.read_text(), "the stale member refuses the join")
        assert not start.done()
        cluster.control("start", "etcd-1")
        start.result()
    cluster.run("wait")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["committed"]


def test_restore_of_an_old_backup_keeps_newer_writes(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    uri = cluster.create_attached_disk("data", reservation=300, limit=50000)
    write_random_contents(uri)
    backup_path = tmp_path / "backup.json"
    cluster.run("metadata", "backup", backup_path)
    assert backup_path.stat().st_mode & 0o077 == 0

    def expect_refusal(path, message):
        assert message in cluster.run("metadata", "restore", path, check=False).stderr

    expect_refusal(backup_path, "requires an empty etcd")
    # The backup's map lists server-0 as complete, although it misses these writes.
    kill_servers(cluster, "server-0")
    contents = write_random_contents(uri)

    cluster.control("stop", "manager-0")
    cluster.control("wipe", "etcd-0")
    cluster.run("etcd", "bootstrap", config=cluster.directory / "nodes/etcd-0/node.toml")
    cluster.control("start", "etcd-0")
    damaged = json.loads(backup_path.read_text())
    del damaged["entries"][0]
    (tmp_path / "damaged.json").write_text(json.dumps(damaged))
    expect_refusal(tmp_path / "damaged.json", "checksum")
    expect_refusal(backup_path, "--lost-server server-0")
    cluster.control("start", "server-0")
    cluster.run("metadata", "restore", backup_path)
    cluster.control("start", "manager-0")

    cluster.run("wait")
    disk = cluster.run_json("disk", "show", "data")
    assert (disk["host"], disk["reservation"], disk["limit"]) == ("host-0", 300, 50000)
    verify_contents(cluster.attach_disk("data"), contents)
    wait_until_balanced(cluster)
    kill_servers(cluster, "server-1")
    verify_contents(cluster.attach_disk("data", "host-1", force=True), contents)


def test_deleted_disk_is_recovered_until_it_is_purged(shared_cluster):
    cluster = shared_cluster
    contents = write_random_contents(cluster.create_attached_disk("mistake"))
    cluster.run("disk", "detach", "mistake")
    cluster.run("disk", "delete", "mistake")
    assert "mistake" in cluster.run("disk", "list-deleted").stdout
    cluster.run("disk", "recover", "mistake", "--as=saved")
    verify_contents(cluster.attach_disk("saved", "host-1"), contents)
    cluster.run("disk", "detach", "saved")
    cluster.run("disk", "delete", "saved")
    cluster.run("disk", "purge", "saved")
    cluster.run("disk", "create", "scratch", size="1M")
    cluster.run("disk", "delete", "scratch", purge=True)
    assert cluster.run_json("disk", "list-deleted") == []
    assert "admin purged disk saved" in cluster.run("event", "list", disk="saved").stdout
    wait_until(lambda: cluster.get_status()["used_bytes"] < len(contents), "the space is free")


def test_several_edits_of_the_cluster_file_take_effect_by_the_printed_steps(start_cluster):
    cluster = start_cluster(servers=3, hosts=1, managers=1, coordinators=1, etcd=3)
    cluster_file = cluster.directory / "cluster.toml"
    text = cluster_file.read_text()

    def generate(edited_text):
        cluster_file.write_text(edited_text)
        return cluster.run(
            "config", "generate", cluster_file, output=cluster.directory, check=False
        )

    assert "group_count = 96" in generate(text + "[pool]\ngroup_count = 96\n").stderr
    assert "still has" in cluster.run("etcd", "remove", "etcd-2", check=False).stderr
    # Two servers get other addresses, etcd-2 goes, and a key of the managers changes.
    for server in tomllib.loads(text)["servers"][:2]:
        for address in server["address"]:
            host, port = address.split(":")
            network, _, number = host.rpartition(".")
            text = text.replace(f'"{address}"', f'"{network}.{int(number) % 254 + 1}:{port}"')
    text = re.sub(r'\[\[etcd\]\]\nname = "etcd-2"\n.*\n.*\n', "", text)
    uri = cluster.create_attached_disk("vm")
    contents = write_random_contents(uri)
    cluster.control("stop", "etcd-2")
    steps = generate(text + "[pool]\ndeletion_retention_hours = 0\n").stdout
    names = ", ".join(re.findall("one at a time.*: (.*)", steps)).split(", ")
    servers = ["server-0", "server-1", "server-2"]
    assert names == ["manager-0", "etcd-0", "etcd-1", *servers, "coordinator-0"]
    commands = re.findall(": flowdisk (.*)", steps)
    updates = ["wait", "server update server-0", "wait", "server update server-1"]
    assert commands == updates
    cluster.control("stop", *names)
    cluster.control("start", *names)
    for command in commands:
        if command != "wait":
            cluster.run(*command.split())
    wait_until(lambda: cluster.get_status()["health"] == "ok", "the pool is healthy")
    verify_contents(uri, contents)
    assert "no such member" in cluster.run("etcd", "remove", "etcd-2", check=False).stderr
    cluster.run("disk", "detach", "vm")
    cluster.run("disk", "delete", "vm")
    assert cluster.run_json("disk", "list-deleted") == []
