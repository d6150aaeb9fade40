#!/usr/bin/python3
"""An etcd member that returns to the cluster file exits at each start, without a message (O19).

The printed step does not say to erase the data of its removed identity. --control erases it."""

import shutil

from deployed_cluster import log_message, run_script, wait_until
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    member = pool.sections["etcd"].pop("etcd-2")
    pool.generate_files()
    pool.stop_node("etcd-2")
    if is_control:
        shutil.rmtree(pool.get_state_directory("etcd-2") / "etcd")
    pool.sections["etcd"]["etcd-2"] = member
    follow_steps(pool, pool.generate_files().stdout.splitlines()[0])
    has_joined = bool(wait_until(lambda: pool.has_quorum("etcd-2"), 30))
    log_message(pool.read_log("etcd-2", 3))
    return not has_joined, (
        f"expected etcd-2 to join, got has_joined={has_joined} and the exit codes"
        f" {pool.exit_codes.get('etcd-2')}"
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
