"""Machines with several drives: one section of the cluster file, and planned restarts."""

from local_cluster import wait_until
from test_operations import get_server, wait_until_balanced
from verified_workload import VerifiedWorkload

DRIVES = ("store-0", "store-1")


def add_machine(cluster):
    """Adds the machine "store" on the loopback address after the cluster's."""
    host = cluster.load_cluster_file()["etcd"][0]["address"].split(":")[0]
    network, _, number = host.rpartition(".")
    with (cluster.directory / "cluster.toml").open("a") as output:
        output.write('[[servers]]\nname = "store"\ndrives = "{0..1}"\nsize = "8G"\n')
        output.write(f'address = "{network}.{int(number) % 254 + 1}"\n')
    cluster.control("up")
    cluster.run("server", "add", "store")
    assert "every drive" in cluster.run("server", "add", "store", check=False).stderr
    wait_until(lambda: all(get_server(cluster, name)["state"] == "up" for name in DRIVES))
    wait_until_balanced(cluster)


def list_problems(cluster):
    return {get_server(cluster, name)["problem"] for name in DRIVES}


def test_a_machine_is_added_and_restarted_without_a_rebuild(start_cluster):
    cluster = start_cluster(servers=2, managers=1, etcd=1)
    with VerifiedWorkload(cluster.create_attached_disk("data")) as workload:
        add_machine(cluster)
        assert get_server(cluster, "store-1")["addresses"][0].endswith(":7501")

        cluster.control("stop", *DRIVES)
        wait_until(lambda: list_problems(cluster) == {"is down (planned restart)"})
        workload.wait_for_progress()
        assert cluster.get_status()["rebuild"] is None
        refusal = cluster.run("server", "plan-restart", "server-0", check=False)
        assert "would have no" in refusal.stderr
        cluster.control("start", *DRIVES)
        wait_until_balanced(cluster)

        cluster.run("server", "plan-restart", "store-0", machine=True, timeout=600)
        assert list_problems(cluster) == {"is down (planned restart)"}
        cluster.control("kill", *DRIVES)
        cluster.run("server", "cancel-restart", "store-0", machine=True)
        wait_until(lambda: cluster.get_status()["degraded_groups"] == 0, "the rebuild has ended")
