#!/usr/bin/python3
"""`server abandon` needs no --accept-data-loss if the other copy's server failed last (O23).

No server is left to evict that one, so the cluster map has it up, although status knows that it is
down. --control starts the added server, which evicts it."""

import signal
import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.start_workload(pool.create_attached_disk("data"), byte_count=4 << 20).stop_requests()
    pool.stop_node("server-0", signal.SIGKILL)
    time.sleep(10)
    pool.add_node("servers", "server-2")
    pool.generate_files()
    pool.run_command("server", "add", "server-2")
    pool.stop_node("server-1", signal.SIGKILL)
    if is_control:
        pool.install_files("server-2")
        pool.start_node("server-2")
    time.sleep(15)
    log_message(pool.run_command("status").stdout + pool.run_command("server", "list").stdout)
    up_count = pool.run_json("status")["servers_up"]
    result = pool.run_command("server", "abandon", "server-0", check=False)
    log_message(result.stderr)
    return up_count == 0 and result.returncode == 0, (
        f"expected a refusal while no server is up, got servers_up={up_count} and status"
        f" {result.returncode}"
    )


run_script(run_scenario, servers=2, server_size="64M")
