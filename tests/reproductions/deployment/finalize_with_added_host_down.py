#!/usr/bin/python3
"""A host that was added by the printed steps is missing from every check while it is down (U4, O7,
O30).

The managers take the hosts' names from their node.toml, and no step renews it. `upgrade finalize`
thus succeeds without --force while that host, which still has the earlier release, is down.
--control gives the manager its new files."""

import os
import shutil
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.add_node("hosts", "host-1")
    pool.generate_files()
    pool.install_files("host-1")
    pool.start_node("host-1")
    if not wait_until(lambda: "host-1" in pool.run_command("host", "list").stdout, 20):
        raise SetupError("host-1 has not connected")
    pool.stop_node("host-1")
    if is_control:
        pool.install_files("manager-0")
    pool.program = shutil.which("flowdisk")
    for name in pool.list_names()[:-1]:
        pool.restart_node(name)
        time.sleep(1)
        pool.wait_until_ready(8, check=False)
    log_message(pool.run_command("node", "list").stdout)
    health = pool.run_json("status")["health"]
    result = pool.run_command("upgrade", "finalize", check=False)
    return (
        result.returncode == 0,
        (
            "expected a refusal of 'upgrade finalize' while host-1 is down, got "
            f"status {result.returncode} at health {health} {result.stderr.strip()}"
        ),
    )


run_script(run_scenario, server_size="64M", program=os.environ["FLOWDISK_RELEASED_PROGRAM"])
