#!/usr/bin/python3
"""The printed steps cannot finish if an edit comes with `--reissue` of a host (O19).

The host is refused at once, but its restart follows `flowdisk wait`, which awaits that host.
--control leaves out --reissue. Other arguments name the reissued nodes."""

import sys
import time

from deployed_cluster import run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.add_node("coordinators", "coordinator-0")
    options = [word for name in sys.argv[1:] or ["host-0"] for word in ("--reissue", name)]
    steps = pool.generate_files(*[] if is_control else options).stdout
    time.sleep(3)
    failures = follow_steps(pool, steps, wait_seconds=30)
    pool.wait_until_ready()
    return bool(failures), f"expected every step to succeed, got the failures {failures}"


run_script(run_scenario, server_size="64M")
