"""Health and the latency figures of a real pool."""

import re
import shutil
from pathlib import Path

from local_cluster import connect_nbd, get_socket_path, wait_until


def test_deleted_sockets_return_or_degrade_the_health(start_cluster):
    cluster = start_cluster(servers=3, hosts=1, managers=1, etcd=1)
    uri = cluster.create_attached_disk("vm")
    nbd_socket = Path(get_socket_path(uri))
    sockets = [nbd_socket, nbd_socket.with_suffix(".vblk")]
    with connect_nbd(uri) as handle:
        for path in sockets:
            path.unlink()
        wait_until(lambda: all(path.is_socket() for path in sockets))
        nbd_socket.parent.rename(nbd_socket.parent.with_name("deleted"))
        wait_until(lambda: all(path.is_socket() for path in sockets))
        # The agent cannot replace a file with its directory.
        cluster.control("pause", "host-0")
        shutil.rmtree(nbd_socket.parent)
        nbd_socket.parent.touch()
        cluster.control("resume", "host-0")
        wait_until(
            lambda: cluster.run_json("disk", "diagnose", "vm")["bottleneck"] == "not_serving"
        )
        assert cluster.get_status()["health"] == "degraded"
        handle.pwrite(b"a" * 512, 0)
    nbd_socket.parent.unlink()
    wait_until(lambda: cluster.get_status()["health"] == "ok")
    with connect_nbd(uri) as handle:
        assert handle.pread(512, 0) == b"a" * 512


def test_commands_show_latency_and_name_the_limit(shared_cluster):
    with connect_nbd(shared_cluster.create_attached_disk("slow-vm", limit=20)) as handle:

        def transfer_and_diagnose():
            for _ in range(40):
                handle.pwrite(bytes(8192), 0)
                handle.pread(8192, 0)
            text = shared_cluster.run("disk", "diagnose", "slow-vm").stdout
            return "p99" in text and "limit of 20 IOPS" in text and text

        text = wait_until(transfer_and_diagnose)
    assert re.search(
        r"^write +p50 .* = host [\d.]+ \+ network [\d.]+ \+ device [\d.]+$", text, re.M
    )
    assert "remedy   Raise it with 'flowdisk disk set-policy slow-vm --limit N'." in text
    top = shared_cluster.run("top", count=1).stdout
    assert re.search(r"^slow-vm .*ms +[\d.]+ms +\d+/\d+/\d+%", top, re.M)
    assert re.search(r"ms +0/\d+/\d+%", shared_cluster.run("server", "list").stdout)
    assert f"dashboard {shared_cluster.get_leader_url()}\n" in top
    assert shared_cluster.get_leader_url() in shared_cluster.control("up").stdout
    result = shared_cluster.run("disk", "diagnose", "missing", check=False)
    assert result.returncode != 0 and "missing" in result.stderr


def test_dead_followers_degrade_the_health(start_cluster):
    cluster = start_cluster(servers=3, managers=3, etcd=1)
    killed, paused = sorted(
        set(cluster.list_node_names("manager")) - {cluster.get_status()["leader"]}
    )
    cluster.control("kill", killed)
    cluster.control("pause", paused)

    def list_problem_subjects():
        return {problem.partition(":")[0] for problem in cluster.get_status()["problems"]}

    wait_until(lambda: {killed, paused} <= list_problem_subjects())
    cluster.control("start", killed)
    cluster.control("resume", paused)
    wait_until(lambda: cluster.get_status()["health"] == "ok")
