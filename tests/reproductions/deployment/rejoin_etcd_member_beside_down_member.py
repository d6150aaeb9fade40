#!/usr/bin/python3
"""An erased etcd member cannot rejoin while another of five is down, although three are a quorum
(O24).

It removes its old entry, and etcd then refuses the addition with "unhealthy cluster".
--control leaves the other member running."""

import shutil
import signal
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    if not wait_until(lambda: all(map(pool.has_quorum, pool.list_names("etcd"))), 60):
        raise SetupError("an etcd member has not started")
    time.sleep(6)
    if not is_control:
        pool.stop_node("etcd-3", signal.SIGKILL)
    pool.stop_node("etcd-4", signal.SIGKILL)
    shutil.rmtree(pool.get_state_directory("etcd-4"))
    pool.start_node("etcd-4")
    has_joined = bool(wait_until(lambda: pool.has_quorum("etcd-4"), 60, 1))
    log_message(pool.read_log("etcd-4", 4))
    return (
        not has_joined,
        (
            f"expected etcd-4 to rejoin within 60 s, got joined={has_joined}, "
            f"quorum={pool.has_quorum('etcd-0')}, members {pool.list_etcd_members('etcd-0')}"
        ),
    )


run_script(run_scenario, etcd=5, hosts=0, servers=2, server_size="64M")
