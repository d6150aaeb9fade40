"""Servers that are started on the wrong device, or on a damaged one."""

import hashlib
import os
import struct

from local_cluster import wait_until
from stored_pool import StoredPool
from verified_workload import verify_contents, write_random_contents

SMALL_CLUSTER = {"servers": 3, "server_size": "64M", "server_iops": 0, "managers": 1, "etcd": 1}


def get_device_path(cluster, server):
    return cluster.get_state_directory(server) / "device"


def compute_digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def exchange_files(first_path, second_path):
    temporary_path = first_path.with_name("exchanged")
    first_path.rename(temporary_path)
    second_path.rename(first_path)
    temporary_path.rename(second_path)


def run_server(cluster, name):
    """Runs a server that is expected to exit, and returns its error output."""
    result = cluster.run(
        "server", config=cluster.directory / "nodes" / name / "node.toml", check=False
    )
    assert result.returncode != 0
    return result.stderr


def test_released_stores_exchanged_at_the_upgrade_are_refused_unchanged(start_cluster):
    pool = StoredPool(start_cluster, "0.1.0")
    cluster = pool.cluster
    names = ("server-0", "server-1")
    paths = [get_device_path(cluster, name) for name in names]
    exchange_files(*paths)
    digests = list(map(compute_digest, paths))
    for name, owner in (names, reversed(names)):
        message = f"device of server '{name}' holds the store of server '{owner}'"
        assert message in run_server(cluster, name)
    assert list(map(compute_digest, paths)) == digests

    exchange_files(*paths)
    cluster.control("up")
    verify_contents(cluster.attach_disk("attached"), pool.files["disks/attached"])


def test_device_in_use_is_refused_under_another_name(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.control("stop", "server-1")
    link_path = get_device_path(cluster, "server-1")
    link_path.unlink()
    os.link(get_device_path(cluster, "server-0"), link_path)
    assert "in use by another process" in run_server(cluster, "server-1")


def test_server_with_a_damaged_log_changes_nothing_until_it_is_wiped(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_disk("a")
    contents = write_random_contents(uri, 2 << 20)
    cluster.control("stop", "server-0")
    with get_device_path(cluster, "server-0").open("r+b") as device:
        (first_commit_offset,) = struct.unpack_from("<Q", device.read(64), 48)
        device.seek(first_commit_offset)
        (next_commit_offset,) = struct.unpack_from("<Q", device.read(48), 32)
        device.seek(first_commit_offset)
        device.write(bytes(next_commit_offset - first_commit_offset))
    digest = compute_digest(get_device_path(cluster, "server-0"))
    with cluster.expect_log_message("server-0", "the store is damaged"):
        cluster.control("start", "server-0")
    wait_until(
        lambda: (status := cluster.get_status())["servers_up"] == 2
        and status["degraded_groups"] == 0,
        "the rebuild",
    )
    assert compute_digest(get_device_path(cluster, "server-0")) == digest
    cluster.control("wipe", "server-0")
    cluster.control("start", "server-0")
    cluster.wait_until_ready()
    verify_contents(uri, contents)
