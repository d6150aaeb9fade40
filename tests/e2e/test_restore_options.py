"""Which servers a metadata restore asks for their maps."""

import socket

import pytest
from metadata_loss import erase_etcd


def test_restore_without_two_servers_needs_accepted_data_loss(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, managers=1, etcd=1, hosts=0, coordinators=0)
    cluster.run("metadata", "backup", tmp_path / "backup.json")
    cluster.control("stop", "manager-0")
    erase_etcd(cluster)
    command = ["metadata", "restore", tmp_path / "backup.json"]
    command += ["--lost-server=server-1", "--lost-server=server-2"]
    assert "requires --accept-data-loss" in cluster.run(*command, check=False).stderr
    cluster.run(*command, "--accept-data-loss")


def change_addresses(cluster, name):
    """Returns one of the server's new addresses."""
    cluster_file = cluster.directory / "cluster.toml"
    text = cluster_file.read_text()
    for address in cluster.run_json("server", "show", name)["addresses"]:
        host = address.rpartition(":")[0]
        with socket.create_server((host, 0)) as listener:
            new_address = f"{host}:{listener.getsockname()[1]}"
        text = text.replace(f'"{address}"', f'"{new_address}"')
    cluster.control("stop", name)
    cluster_file.write_text(text)
    cluster.run("config", "generate", cluster_file, output=cluster.directory)
    cluster.run("server", "update", name)
    cluster.control("start", name)
    cluster.run("wait")
    return new_address


@pytest.mark.parametrize("moves_every_server", [False, True])
def test_restore_finds_servers_at_new_addresses(start_cluster, tmp_path, moves_every_server):
    cluster = start_cluster(servers=2, managers=1, etcd=1, hosts=0, coordinators=0)
    cluster.run("metadata", "backup", tmp_path / "backup.json")
    change_addresses(cluster, "server-0")
    options = []
    if moves_every_server:
        options.append("--server-address=server-1=" + change_addresses(cluster, "server-1"))
    else:
        # The restore takes the new address from server-1, which has read it once it has joined.
        cluster.control("stop", "server-1")
        cluster.control("start", "server-1")
        cluster.run("wait")
    cluster.control("stop", "manager-0")
    erase_etcd(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup.json", *options)
    cluster.control("start", "manager-0")
    cluster.run("wait")
