#!/usr/bin/python3
"""The printed steps cannot finish for a failed coordinator that gets a new address (O19).

Its step is a restart after `flowdisk wait`, which awaits that coordinator. --control also gives it
a new name."""

import signal
import time

from deployed_cluster import run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.stop_node("coordinator-0", signal.SIGKILL)
    time.sleep(5)
    del pool.sections["coordinators"]["coordinator-0"]
    pool.add_node("coordinators", "coordinator-1" if is_control else "coordinator-0")
    failures = follow_steps(pool, pool.generate_files().stdout, wait_seconds=30)
    return bool(failures), f"expected every step to succeed, got the failures {failures}"


run_script(run_scenario, coordinators=1, server_size="64M")
