"""Health, `wait` and the latency figures of a real pool."""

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
        shutil.rmtree(nbd_socket.parent)
        wait_until(lambda: cluster.run_json("flow", "list")[0]["reason"] == "not_serving")
        assert cluster.get_status()["health"] == "degraded"
        handle.pwrite(b"a" * 512, 0)
    nbd_socket.parent.mkdir()
    wait_until(lambda: cluster.get_status()["health"] == "ok")
    with connect_nbd(uri) as handle:
        assert handle.pread(512, 0) == b"a" * 512
