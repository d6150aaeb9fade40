#!/usr/bin/python3
"""`etcd remove` cannot remove a member whose first start failed, and status does not show it (O24,
O10).

The member starts on a machine without the etcd package, and is then deleted from the cluster file.
It stays a voter, so the three others tolerate no failure at health "ok". --control has etcd on its
PATH."""

import signal
import time

from deployed_cluster import log_message, run_script, wait_until
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    time.sleep(6)
    pool.add_node("etcd", "etcd-3")
    pool.generate_files()
    pool.install_files("etcd-3")
    pool.start_node("etcd-3", environment={} if is_control else {"PATH": "/nonexistent"})
    time.sleep(8)
    log_message(pool.read_log("etcd-3", 2))
    del pool.sections["etcd"]["etcd-3"]
    failures = follow_steps(pool, pool.generate_files().stdout, pause_seconds=2)
    pool.wait_until_ready()
    time.sleep(8)
    members, health = pool.list_etcd_members("etcd-0"), pool.run_json("status")["health"]
    pool.stop_node("etcd-2", signal.SIGKILL)
    time.sleep(3)
    has_quorum = bool(wait_until(lambda: pool.has_quorum("etcd-0"), 20))
    return (
        not has_quorum,
        (
            f"expected 3 members that survive one failure, got {members}, health {health}, "
            f"quorum={has_quorum} after one failure, failed commands {failures}"
        ),
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
