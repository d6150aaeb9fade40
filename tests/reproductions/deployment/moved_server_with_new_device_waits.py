#!/usr/bin/python3
"""The printed steps cannot finish for a server that gets a new address and a new device (O19).

The server starts at its new address, and `flowdisk wait` precedes the `server update` that lets it
join. --control changes only the device's size."""

from deployed_cluster import run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    server = pool.sections["servers"]["server-1"]
    server["size"] = "128M"
    if not is_control:
        server["address"] = pool.allocate_address()
    failures = follow_steps(pool, pool.generate_files().stdout, wait_seconds=30)
    pool.wait_until_ready()
    return bool(failures), f"expected every step to succeed, got the failures {failures}"


run_script(run_scenario, server_size="64M")
