"""One section of the cluster file describes the servers of a machine."""

from local_cluster import wait_until
from test_operations import get_server
from verified_workload import VerifiedWorkload


def test_drives_of_a_machine_are_added_together(start_cluster):
    cluster = start_cluster(servers=2, managers=1, etcd=1)
    host = cluster.load_cluster_file()["etcd"][0]["address"].split(":")[0]
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        with (cluster.directory / "cluster.toml").open("a") as output:
            output.write('[[servers]]\nname = "store"\ndrives = "{0..1}"\nsize = "1G"\n')
            output.write(f'address = "{host}:29000"\n')
        cluster.control("up")
        cluster.run("server", "add", "store")
        assert "every drive" in cluster.run("server", "add", "store", check=False).stderr
        for name in ("store-0", "store-1"):
            wait_until(lambda: get_server(cluster, name)["group_count"] > 0, f"{name} has groups")
        assert get_server(cluster, "store-1")["addresses"] == [f"{host}:29001"]
