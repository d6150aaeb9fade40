"""The procedure of docs/site-loss.md for a site that had the majority of the etcd members."""

import re

from local_cluster import connect_nbd, wait_until

LOST_SERVERS = ["server-0", "server-2"]
LOST_CONTROL_NODES = ["etcd-0", "etcd-1", "manager-0", "manager-1"]


def delete_nodes(cluster_file, names):
    sections = re.split(r"(?=^\[\[)", cluster_file.read_text(), flags=re.MULTILINE)
    lines = {f'name = "{name}"' for name in names}
    cluster_file.write_text("".join(text for text in sections if not lines & {*text.splitlines()}))


def test_pool_continues_on_the_site_without_the_etcd_majority(start_cluster, tmp_path):
    cluster = start_cluster(servers=4, failure_domains=2, coordinators=0, server_iops=0)
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text((cluster.directory / "cluster.toml").read_text())
    lost_uri = cluster.create_attached_disk("lost", host="host-0")
    kept_uri = cluster.create_attached_disk("kept", host="host-1")
    cluster.run("metadata", "backup", tmp_path / "metadata.json")
    data = bytes(range(256)) * 8192
    with connect_nbd(lost_uri) as lost_disk:
        lost_disk.pwrite(data, 0)
    with connect_nbd(kept_uri) as kept_disk:
        kept_disk.pwrite(data, 0)
        cluster.control("wipe", *LOST_CONTROL_NODES, *LOST_SERVERS, "host-0")

        cluster.control("stop", "manager-2")
        cluster.control("wipe", "etcd-2")
        delete_nodes(cluster_file, LOST_CONTROL_NODES)
        generate = ["config", "generate", cluster_file, f"--output={cluster.directory}"]
        assert "use --force and restore the metadata" in cluster.run(*generate, check=False).stderr
        assert "the files are written" in cluster.run(*generate, "--force", check=False).stderr
        cluster.run("etcd", "bootstrap", config=cluster.directory / "nodes/etcd-2/node.toml")
        cluster.control("start", "etcd-2")
        options = [f"--lost-server={name}" for name in LOST_SERVERS] + ["--accept-data-loss"]
        cluster.run("metadata", "restore", tmp_path / "metadata.json", *options)
        cluster.control("start", "manager-2")

        kept_disk.pwrite(data, len(data))
        assert kept_disk.pread(2 * len(data), 0) == 2 * data

    def get_connected_host_count():
        return sum(host["connected"] for host in cluster.run_json("host", "list"))

    wait_until(lambda: get_connected_host_count() == 1, "host-1 connects")
    with connect_nbd(cluster.attach_disk("lost", "host-1", force=True)) as lost_disk:
        assert lost_disk.pread(len(data), 0) == data
    cluster.run("disk", "detach", "lost", host="host-0")
    for name in LOST_SERVERS:
        cluster.run("server", "drain", name, wait=True)
        cluster.run("server", "remove", name)
    delete_nodes(cluster_file, LOST_SERVERS)
    cluster_file.write_text(cluster_file.read_text().replace("host-{0..1}", "host-1"))
    cluster.run(*generate)
    revoked_names = {entry["name"] for entry in cluster.run_json("revocation", "list")}
    assert revoked_names >= {*LOST_SERVERS, "manager-0", "manager-1", "host-0"}
    cluster.run("wait", timeout=60)
