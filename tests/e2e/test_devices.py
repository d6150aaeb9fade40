"""Servers that are started on the wrong device, or on a damaged one."""

import hashlib
import os
import struct

import pytest
from local_cluster import FLOWDISK, RELEASED_PROGRAM, run_program, wait_until
from stored_pool import StoredPool
from verified_workload import verify_contents, write_random_contents

SMALL_CLUSTER = {"servers": 3, "server_size": "64M", "server_iops": 0, "managers": 1, "etcd": 1}
# For segments of under 4 MiB; see docs/store-format.md.
MIRROR_AREA_OFFSET = 128 << 10
MIRROR_AREA_BYTES = 128 << 10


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
        # Recovery would repair the commit from its mirror, unless a later one has replaced that.
        device.seek(MIRROR_AREA_OFFSET)
        device.write(bytes(MIRROR_AREA_BYTES))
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


def list_capacities(cluster):
    return [server["capacity_bytes"] for server in cluster.run_json("server", "list")]


def test_enlarged_devices_take_more_data_and_can_return_to_the_release(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, **SMALL_CLUSTER)
    small_contents = write_random_contents(cluster.create_attached_disk("small"), 8 << 20)
    cluster.control("down")
    cluster.program = FLOWDISK
    for server in cluster.list_node_names("server"):
        os.truncate(get_device_path(cluster, server), 256 << 20)
    cluster.control("up")
    wait_until(lambda: min(list_capacities(cluster)) > 128 << 20, "the larger capacities")
    # Two copies of this exceed the former size of all devices.
    large_contents = write_random_contents(cluster.create_attached_disk("large"), 100 << 20)
    cluster.control("down")
    cluster.program = RELEASED_PROGRAM
    cluster.control("up")
    verify_contents(cluster.attach_disk("small"), small_contents)
    verify_contents(cluster.attach_disk("large"), large_contents)


@pytest.mark.parametrize(
    "option,size,message",
    [
        ("--sector-size=16384", 64 << 20, "has a logical block size of 16384 bytes"),
        ("--read-only", 64 << 20, "is read-only"),
        ("--sector-size=512", 0, "has a size of 0 bytes"),
    ],
)
def test_unusable_block_device_is_refused_with_its_property(start_cluster, option, size, message):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.control("stop", "server-0")
    path = get_device_path(cluster, "server-0")
    image_path = path.rename(path.with_name("image"))
    os.truncate(image_path, size)
    result = run_program("losetup", "--find", "--show", option, image_path, check=False)
    if result.returncode != 0:
        pytest.skip(f"losetup {option} failed: {result.stderr}")
    path.symlink_to(result.stdout.strip())
    try:
        assert message in run_server(cluster, "server-0")
    finally:
        run_program("losetup", "--detach", result.stdout.strip())
