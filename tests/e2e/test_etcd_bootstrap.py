"""The creation of a new etcd cluster in the place of an earlier one."""

import contextlib
import http.client
import json
import re
import ssl
import tomllib

from local_cluster import wait_until


def bootstrap_members(cluster, *names):
    cluster.control("wipe", *names)
    for name in names:
        cluster.run("etcd", "bootstrap", config=cluster.directory / f"nodes/{name}/node.toml")
        cluster.control("start", name)


def read_cluster_id(cluster, name):
    """Returns the cluster identifier in a linearizable read from one member, or None."""
    url = tomllib.loads(cluster.client_config.read_text())["etcd"][int(name.removeprefix("etcd-"))]
    credentials = cluster.get_credentials_directory("admin")
    context = ssl.create_default_context(cafile=credentials / "etcd-ca.crt")
    context.load_cert_chain(credentials / "etcd.crt", credentials / "identity.key")
    connection = http.client.HTTPSConnection(
        url.removeprefix("https://"), context=context, timeout=3
    )
    with contextlib.closing(connection), contextlib.suppress(OSError):
        connection.request("POST", "/v3/kv/range", '{"key": "AA=="}')
        response = connection.getresponse()
        return json.load(response)["header"]["cluster_id"] if response.status == 200 else None
    return None


def wait_for_cluster_id(cluster, name):
    return wait_until(lambda: read_cluster_id(cluster, name), f"{name} has a quorum")


def test_member_that_was_off_during_a_restore_stays_out_until_it_is_erased(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, hosts=0, coordinators=0)
    cluster.run("metadata", "backup", tmp_path / "backup.json")
    cluster.run("disk", "create", "lost", size="1G")
    old_cluster_id = wait_for_cluster_id(cluster, "etcd-0")
    cluster.control("kill", "manager-0", "etcd-0", "etcd-1", "etcd-2")
    bootstrap_members(cluster, "etcd-1", "etcd-2")
    cluster_id = wait_for_cluster_id(cluster, "etcd-1")
    assert cluster_id != old_cluster_id
    cluster.run("metadata", "restore", tmp_path / "backup.json")

    with cluster.expect_log_message("etcd-0", "no record of this member's start.*erase"):
        cluster.control("start", "etcd-0", "manager-0")
    cluster.run("disk", "create", "new", size="1G")
    assert cluster.run("wait", timeout=3, check=False).returncode != 0
    assert read_cluster_id(cluster, "etcd-0") is None
    problem = "etcd-0: is down or outside the etcd quorum"
    wait_until(lambda: problem in cluster.get_status()["problems"], "status names etcd-0")

    cluster.control("wipe", "etcd-0")
    cluster.control("start", "etcd-0")
    assert wait_for_cluster_id(cluster, "etcd-0") == cluster_id
    wait_until(lambda: problem not in cluster.get_status()["problems"], "status omits etcd-0")
    cluster.run("wait")
    cluster.control("kill", "etcd-1", "manager-0")
    cluster.control("start", "manager-0")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == ["new"]


def test_restore_refuses_a_member_that_was_bootstrapped_from_an_older_file(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, hosts=0, coordinators=0)
    cluster.run("metadata", "backup", tmp_path / "backup.json")
    cluster.control("kill", "manager-0", "etcd-0", "etcd-1", "etcd-2")
    node_file = cluster.directory / "nodes/etcd-0/node.toml"
    sections = node_file.read_text().split("\n\n")
    kept = [text for text in sections if not re.search(r"name = .etcd-[12]", text)]
    assert len(kept) == len(sections) - 2
    node_file.write_text("\n\n".join(kept))
    bootstrap_members(cluster, "etcd-0")
    wait_for_cluster_id(cluster, "etcd-0")
    result = cluster.run("metadata", "restore", tmp_path / "backup.json", check=False)
    assert "a cluster of 1 members, but the cluster file has 3" in result.stderr


def test_late_member_joins_the_new_cluster_and_not_an_earlier_one(start_cluster):
    cluster = start_cluster(servers=2, managers=1, hosts=0, coordinators=0, etcd=5)
    cluster.control("kill", "manager-0", *cluster.list_node_names("etcd"))
    # etcd asks this member first, because it has the lowest peer URL.
    cluster.control("start", "etcd-0")
    bootstrap_members(cluster, "etcd-1", "etcd-2", "etcd-3")
    cluster_id = wait_for_cluster_id(cluster, "etcd-1")
    with cluster.expect_log_message("etcd-4", "etcd-0 runs with the data of an earlier etcd"):
        bootstrap_members(cluster, "etcd-4")
    cluster.control("kill", "etcd-0")
    assert wait_for_cluster_id(cluster, "etcd-4") == cluster_id


def test_removed_member_that_returns_is_told_to_erase_its_data(start_cluster):
    cluster = start_cluster(servers=2, managers=1, hosts=0, coordinators=0)
    cluster_file = cluster.directory / "cluster.toml"
    text = cluster_file.read_text()
    cluster_id = wait_for_cluster_id(cluster, "etcd-2")
    cluster.control("stop", "etcd-2")
    cluster_file.write_text(re.sub(r'\[\[etcd\]\]\nname = "etcd-2"\n.*\n.*\n', "", text))
    cluster.run("config", "generate", cluster_file, output=cluster.directory)
    cluster_file.write_text(text)
    steps = cluster.run("config", "generate", cluster_file, output=cluster.directory).stdout
    assert re.match("Stop etcd-2, .* with an empty directory 'etcd'", steps)

    with cluster.expect_log_message("etcd-2", "If this member was removed.*erase"):
        cluster.control("start", "etcd-2")
    cluster.control("wipe", "etcd-2")
    cluster.control("start", "etcd-2")
    assert wait_for_cluster_id(cluster, "etcd-2") == cluster_id
