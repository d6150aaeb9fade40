"""The loss of etcd's data in a cluster with one etcd member."""

from local_cluster import connect_nbd, wait_until

ORPHAN_DATA_OFFSET = 1 << 20


def erase_etcd(cluster):
    cluster.control("wipe", "etcd-0")
    cluster.run("etcd", "bootstrap", config=cluster.directory / "nodes/etcd-0/node.toml")
    cluster.control("start", "etcd-0")


def make_orphan_data(name):
    return name.encode().ljust(4096, b"-")


def create_orphans(cluster, backup_path, names):
    """Restores a backup that lacks the written, detached disks `names`. Returns their ids."""
    cluster.run("metadata", "backup", backup_path)
    for name in names:
        with connect_nbd(cluster.create_attached_disk(name)) as handle:
            handle.pwrite(make_orphan_data(name), ORPHAN_DATA_OFFSET)
        cluster.run("disk", "detach", name)
    ids = [cluster.run_json("disk", "show", name)["id"] for name in names]
    cluster.control("stop", "manager-0")
    erase_etcd(cluster)
    cluster.run("metadata", "restore", backup_path)
    cluster.control("start", "manager-0")
    cluster.run("wait")

    def has_every_scan_ended():
        error = cluster.run("orphan", "delete", "0", check=False).stderr
        return "does not exist" in error

    wait_until(has_every_scan_ended, "every server has reported its orphans")
    return ids
