"""A client that has not reconnected after a restart of its agent keeps its disk."""

import subprocess
import time

from local_cluster import Cluster, wait_until
from socket_holder import kill_agent_and_holder

RECONNECTION_TIMEOUT_SECONDS = 20


def test_idle_client_of_a_restarted_agent_prevents_a_detachment(shared_cluster: Cluster):
    cluster = shared_cluster
    uri = cluster.create_attached_disk("idle")
    with subprocess.Popen(["qemu-io", "-f", "raw", uri], stdin=subprocess.PIPE) as client:
        wait_until(
            lambda: cluster.run_json("disk", "show", "idle")["exports"][0]["client_count"],
            "qemu-io has connected",
        )
        state_path = cluster.get_state_directory("host-0") / "host.state"
        wait_until(lambda: b"%d:" % client.pid in state_path.read_bytes(), "the client is saved")
        kill_agent_and_holder(cluster)
        cluster.control("start", "host-0")
        time.sleep(RECONNECTION_TIMEOUT_SECONDS + 1)
        assert "1 connected client" in cluster.run("disk", "detach", "idle", check=False).stderr
    wait_until(
        lambda: cluster.run("disk", "detach", "idle", check=False).returncode == 0,
        "the detachment succeeds after the exit of qemu-io",
    )
