#!/usr/bin/python3
"""The printed steps cannot finish if an edit comes with `--reissue` of an etcd member (O19).

`config generate` removes the member at once, but prints its step after the restarts, each of which
needs `flowdisk wait`. --control leaves out --reissue."""

from deployed_cluster import run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.add_node("coordinators", "coordinator-0")
    steps = pool.generate_files(*[] if is_control else ["--reissue", "etcd-2"]).stdout
    failures = follow_steps(pool, steps, wait_seconds=30)
    return bool(failures), f"expected every step to succeed, got the failures {failures}"


run_script(run_scenario, etcd=3, server_size="64M")
