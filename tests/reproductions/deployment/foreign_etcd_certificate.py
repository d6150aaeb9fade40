#!/usr/bin/python3
"""A node does not ignore an etcd.crt of another node, and loses etcd at health "ok" (X8, then A1
and B3).

At a renewal, server-0's .crt files are copied to the other servers by mistake. They ignore
identity.crt, as documented, but use etcd.crt for their next connection. After a restart of etcd,
none can evict server-0.
--control copies identity.crt only."""

import shutil
import signal
import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    for name in ("server-1", "server-2"):
        for path in (pool.output_directory / "nodes/server-0").glob(
            "identity.crt" if is_control else "*.crt"
        ):
            shutil.copy(path, pool.get_installed_directory(name))
    time.sleep(3)
    pool.restart_node("etcd-0")
    time.sleep(10)
    pool.wait_until_ready()
    health = pool.run_json("status")["health"]
    log_message(pool.read_log("server-1", 3))
    workload.take_longest_stall()
    pool.stop_node("server-0", signal.SIGKILL)
    time.sleep(20)
    stall = workload.take_longest_stall()
    return (
        stall > 10,
        (
            f"expected the files to be ignored and a stall under 10 s, got health {health} "
            f"and then a stall of {stall:.1f} s"
        ),
    )


run_script(run_scenario, server_size="64M")
