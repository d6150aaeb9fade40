#!/usr/bin/python3
"""The printed steps cannot finish for a server that has failed or was deleted (O19).

A failed server gets a new address, and with --device a new device too. --removed adds a removed
server again. --forced does that for one that is still in the pool, whose device must be kept."""

import signal
import sys

from deployed_cluster import SetupError, run_script, wait_until
from printed_steps import follow_steps

NAME = "server-1"


def get_server_state(pool):
    servers = pool.run_json("server", "list")
    return next((server["state"] for server in servers if server["name"] == NAME), None)


def run_scenario(pool, _is_control):
    pool.start_pool()
    servers = pool.sections["servers"]
    if "--removed" in sys.argv:
        pool.run_command("server", "drain", NAME, "--wait")
        pool.run_command("server", "remove", NAME)
    pool.stop_node(NAME, signal.SIGKILL)
    if not wait_until(lambda: get_server_state(pool) != "up", 60):
        raise SetupError(f"{NAME} is still up")
    if "--removed" in sys.argv or "--forced" in sys.argv:
        entry = servers.pop(NAME)
        pool.generate_files(*["--force"] if "--forced" in sys.argv else [])
        servers[NAME] = entry
    else:
        servers[NAME]["address"] = pool.allocate_address()
    if "--device" in sys.argv:
        servers[NAME]["size"] = "128M"
    steps = pool.generate_files().stdout
    failures = follow_steps(pool, steps, pause_seconds=0, wait_seconds=60)
    if "--forced" in sys.argv and "erase" in steps:
        failures.append("a step erases a store of the pool")
    if not failures and (result := pool.wait_until_ready(60, check=False)).returncode != 0:
        failures.append(result.stderr.strip())
    return bool(failures), f"expected every step to succeed, got the failures {failures}"


run_script(run_scenario, hosts=0, server_size="64M")
