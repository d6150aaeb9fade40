"""An empty etcd under a pool that has data, and the data that a restore leaves without a disk."""

from local_cluster import connect_nbd, wait_until
from metadata_loss import ORPHAN_DATA_OFFSET, create_orphans, erase_etcd, make_orphan_data
from verified_workload import verify_contents, write_random_contents


def test_running_manager_and_blank_server_wait_for_the_restore(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    cluster.run("metadata", "backup", tmp_path / "backup.json")
    uri = cluster.create_attached_disk("vm")
    contents = write_random_contents(uri)
    cluster.control("wipe", "server-2")
    wait_until(lambda: cluster.get_status()["servers_up"] == 2, "server-2 is evicted")
    wait_until(lambda: cluster.get_status()["degraded_groups"] == 0, "the rebuild has ended")

    manager_url = cluster.get_leader_url()
    with cluster.expect_log_message("manager-0", "etcd is empty, but server .* belongs to pool"):
        erase_etcd(cluster)
        cluster.control("start", "server-2")
    status, response = cluster.send_request("GET", "/v1/status", url=manager_url)
    assert status == 421 and "metadata restore" in response["error"]["message"]
    verify_contents(uri, contents)

    cluster.run("metadata", "restore", tmp_path / "backup.json", lost_server="server-2")
    cluster.run("wait")
    assert cluster.attach_disk("vm") == uri
    verify_contents(uri, contents)
    assert {node["state"] for node in cluster.list_nodes()} == {"running"}


def test_orphans_are_listed_recovered_and_deleted(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, etcd=1)
    kept_id, dropped_id = create_orphans(cluster, tmp_path / "backup.json", ["kept", "dropped"])
    assert cluster.run_json("orphan", "list") == [
        {"id": orphan_id, "stored_bytes": 8192, "min_size_bytes": ORPHAN_DATA_OFFSET + 4096}
        for orphan_id in sorted([kept_id, dropped_id])
    ]
    assert "flowdisk orphan list" in cluster.run("status").stdout

    assert cluster.run_json("orphan", "recover", kept_id, "vm", size="1G")["id"] == kept_id
    with connect_nbd(cluster.attach_disk("vm", "host-1")) as handle:
        assert handle.pread(4096, ORPHAN_DATA_OFFSET) == make_orphan_data("kept")

    cluster.control("stop", "host-0")
    wait_until(lambda: cluster.get_status()["hosts_connected"] == 1, "host-0 is disconnected")
    assert "--force" in cluster.run("orphan", "delete", dropped_id, check=False).stderr
    cluster.run("orphan", "delete", dropped_id, force=True)
    assert cluster.run_json("orphan", "list") == []


def test_backup_does_not_replace_that_of_another_pool(start_cluster, shared_cluster, tmp_path):
    path = tmp_path / "backup.json"
    for _ in range(2):
        shared_cluster.run("metadata", "backup", path)
    contents = path.read_bytes()
    other = start_cluster(servers=2, managers=1, etcd=1, hosts=0, coordinators=0)
    assert "holds a backup of pool" in other.run("metadata", "backup", path, check=False).stderr
    assert path.read_bytes() == contents
