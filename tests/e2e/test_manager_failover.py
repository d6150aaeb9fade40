"""Administration and I/O continue while managers and etcd members fail."""

import json
import subprocess

import pytest
from local_cluster import connect_nbd, wait_until


def find_etcd_leader(cluster):
    credentials = cluster.get_credentials_directory("admin")
    for member in cluster.load_cluster_file()["etcd"]:
        command = "etcdctl --cacert etcd-ca.crt --cert etcd.crt --key identity.key -w json"
        command += f" --endpoints https://{member['address']} endpoint status"
        result = subprocess.run(command.split(), cwd=credentials, capture_output=True)
        if result.returncode == 0:
            status = json.loads(result.stdout)[0]["Status"]
            if status.get("leader") == status["header"]["member_id"]:
                return member["name"]
    return None


def find_leader(cluster, role):
    if role == "etcd":
        return find_etcd_leader(cluster)
    return next((node["name"] for node in cluster.list_nodes(role) if node["leader"]), None)


def create_disk(cluster, name):
    """A request that meets the fault may have an unknown outcome, so it is checked and repeated."""
    cluster.run("disk", "create", name, size="1G", reservation=100, check=False)
    return cluster.run("disk", "show", name, check=False).returncode == 0


@pytest.mark.parametrize("role", ["manager", "etcd"])
def test_leader_is_killed_and_its_successor_paused(cluster, role):
    names = ["first"]
    with connect_nbd(cluster.create_attached_disk("first", limit=500)) as handle:
        for fault, recovery in (("kill", "start"), ("pause", "resume")):
            leader = wait_until(lambda: find_leader(cluster, role), f"one {role} leads")
            cluster.control(fault, leader)
            data = fault.encode().ljust(4096)
            handle.pwrite(data, 0)
            wait_until(lambda: create_disk(cluster, fault), "the disk exists")
            names.append(fault)
            cluster.wait_for_data_nodes()
            with connect_nbd(cluster.attach_disk(fault, "host-1")) as new_handle:
                assert new_handle.pread(512, 0) == bytes(512)
            cluster.control(recovery, leader)
            assert handle.pread(len(data), 0) == data
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == names
    assert cluster.run_json("disk", "show", "first")["attach_epoch"] == 1


def test_follower_names_the_leader(start_cluster):
    cluster = start_cluster(servers=2, etcd=1, managers=2)

    def is_redirecting():
        leader_url = cluster.get_leader_url()
        (url,) = set(cluster.list_manager_urls()) - {leader_url}
        status, response = cluster.send_request("DELETE", "/v1/disks/a", url=url)
        return status == 421 and response["error"].get("leader_url") == leader_url

    wait_until(is_redirecting, "the follower redirects")
