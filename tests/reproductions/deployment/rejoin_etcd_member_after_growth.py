#!/usr/bin/python3
"""After etcd has got a new member by the printed steps, an older member cannot replace itself (O24,
O19).

No step gives the older members a new node.toml. One that loses its data adds itself again and exits
with "member count is unequal", at every start. --control installs its new files first."""

import shutil

from deployed_cluster import SetupError, log_message, run_script, wait_until
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    for name in ("etcd-3", "etcd-4"):
        pool.add_node("etcd", name)
    follow_steps(pool, pool.generate_files().stdout, pause_seconds=2)
    if not wait_until(lambda: all(map(pool.has_quorum, pool.list_names("etcd"))), 60):
        raise SetupError("the new etcd members have not joined")
    pool.stop_node("etcd-0")
    shutil.rmtree(pool.get_state_directory("etcd-0"))
    if is_control:
        pool.install_files("etcd-0")
    pool.start_node("etcd-0")
    has_joined = bool(wait_until(lambda: pool.has_quorum("etcd-0"), 40, 1))
    log_message(pool.read_log("etcd-0", 2))
    return (
        not has_joined,
        (
            f"expected etcd-0 to rejoin within 40 s, got joined={has_joined} and"
            f" {pool.read_log('etcd-0').count('member count is unequal')} exits with 'member count"
            " is unequal'"
        ),
    )


run_script(run_scenario, etcd=3, hosts=0, servers=2, server_size="64M")
