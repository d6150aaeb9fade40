#!/usr/bin/python3
"""`config generate` leaves a deleted etcd member that has never run in the quorum (O24).

The new member crashes just after it has added itself, and is deleted from the cluster file. The
command succeeds and prints no `etcd remove`, so the other three tolerate no failure. --control lets
the member start before its crash."""

import signal
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    time.sleep(6)
    pool.add_node("etcd", "etcd-3")
    pool.generate_files()
    pool.install_files("etcd-3")
    pool.start_node("etcd-3")
    name = "etcd-3" if is_control else "(not started)"
    wait_until(lambda: name in pool.list_etcd_members("etcd-0"), 30, 0)
    pool.stop_node("etcd-3", signal.SIGKILL)
    time.sleep(1)
    if name not in pool.list_etcd_members("etcd-0"):
        raise SetupError(f"etcd has no member '{name}'")
    del pool.sections["etcd"]["etcd-3"]
    steps = pool.generate_files().stdout
    log_message(steps)
    members = pool.list_etcd_members("etcd-0")
    pool.stop_node("etcd-2", signal.SIGKILL)
    time.sleep(3)
    has_quorum = bool(wait_until(lambda: pool.has_quorum("etcd-0"), 15))
    return not has_quorum and "etcd remove" not in steps, (
        f"expected 3 members that survive one failure, got {members} and quorum={has_quorum}"
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
