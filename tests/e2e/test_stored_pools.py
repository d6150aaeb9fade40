"""The data that each release has stored opens whole. stored_pool.py describes the archives."""

import contextlib
from pathlib import Path

import pytest
from local_cluster import wait_until
from metadata_loss import erase_etcd
from stored_metadata import read_map
from stored_pool import HOSTS, RELEASES, SERVERS, ResumableFrontEnd, StoredPool
from test_store_index import read_superblock
from test_upgrade import CATALOG_FIELDS, CURRENT_POOL_VERSION
from test_vhost_user_faults import PAYLOAD, STATUS
from verified_workload import verify_contents

POOL_VERSIONS = {"0.1.0": 1, "0.1.1": 2, "0.2.0": 3, "0.2.1": 3}
POLICY_FIELDS = ("name", "type", "reservation", "limit")


def verify_catalog(pool):
    for kind, key, fields in (
        ("disk", "disks", (*CATALOG_FIELDS, "id", "standby_host")),
        ("policy", "policies", POLICY_FIELDS),
    ):
        listed, expected = (
            [{field: item[field] for field in fields} for item in items]
            for items in (pool.cluster.run_json(kind, "list"), pool.description[key])
        )
        assert listed == expected


def verify_disks(pool, uris):
    for name, uri in uris.items():
        verify_contents(uri, pool.files[f"disks/{name}"])


def wait_for_stored_exports(pool):
    """Returns the URIs that host-0 had in the stored pool, by disk name."""
    template = pool.cluster.load_cluster_file()["socket_directory"]
    directory = Path(template.format(name="host-0"))
    paths = {name: directory / file for name, file in pool.description["sockets"].items()}
    wait_until(lambda: all(map(Path.exists, paths.values())), f"the sockets {paths} exist", 30)
    return {name: f"nbd+unix:///?socket={path}" for name, path in paths.items()}


def list_store_formats(cluster):
    return {read_superblock(cluster, server)[0] for server in SERVERS}


def resume_stored_guest(pool):
    socket_path = pool.cluster.attach_disk("guest", protocol="vhost-user")
    memory, region = pool.files["guest/memory"], pool.files["guest/region"]
    with contextlib.closing(ResumableFrontEnd(socket_path, memory, region)) as front_end:
        wait_until(lambda: len(front_end.list_used_heads()) > 1, "the write completes", 30)
        verify_contents(pool.cluster.attach_disk("guest"), PAYLOAD)
        assert (front_end.list_used_heads(), front_end.memory[STATUS]) == ([3, 0], 0)


@pytest.mark.parametrize("release", RELEASES)
def test_stored_pool_serves_its_disks(start_cluster, release):
    pool = StoredPool(start_cluster, release)
    cluster = pool.cluster
    # Without a manager, the exports can come from the host's state file only.
    cluster.control("start", *SERVERS, *HOSTS)
    uris = wait_for_stored_exports(pool)
    verify_disks(pool, uris)

    cluster.control("start", "manager-0")
    cluster.run("wait")
    verify_catalog(pool)
    wait_until(lambda: read_map(cluster).pool_version == POOL_VERSIONS[release], "the version", 30)
    if "guest/region" in pool.files:
        resume_stored_guest(pool)
    assert list_store_formats(cluster) == {1}
    with cluster.expect_log_message(SERVERS[0], "the store now has format 2"):
        cluster.run("upgrade", "finalize")
    assert read_map(cluster).pool_version == CURRENT_POOL_VERSION
    wait_until(lambda: list_store_formats(cluster) == {2}, "every store has format 2", 30)
    uris["detached"] = cluster.attach_disk("detached", "host-1")
    if "disks/deleted" in pool.files:
        cluster.run("disk", "recover", "deleted")
        uris["deleted"] = cluster.attach_disk("deleted")
    # Between them, these rounds read every copy.
    for server in SERVERS[:2]:
        cluster.control("kill", server)
        verify_disks(pool, uris)
        cluster.control("start", server)
        cluster.wait_until_ready()


@pytest.mark.parametrize("release", RELEASES)
def test_stored_backup_restores_the_catalog(start_cluster, release):
    pool = StoredPool(start_cluster, release)
    cluster = pool.cluster
    backup_path = cluster.directory / "backup.json"
    backup_path.write_bytes(pool.files["backup.json"])
    addresses = [f"{entry.name}={entry.addresses[0]}" for entry in read_map(cluster).servers]
    cluster.control("start", *SERVERS, *HOSTS)
    uris = wait_for_stored_exports(pool)
    verify_disks(pool, uris)
    erase_etcd(cluster)
    cluster.run("metadata", "restore", backup_path, *(f"--server-address={a}" for a in addresses))
    cluster.control("start", "manager-0")
    cluster.run("wait")
    verify_catalog(pool)
    verify_disks(pool, uris | {"detached": cluster.attach_disk("detached", "host-1")})
