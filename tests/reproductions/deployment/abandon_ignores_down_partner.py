#!/usr/bin/python3
"""`server abandon` needs no --accept-data-loss while the only other copy is down (O23).

docs/operations.md promises a refusal. --control leaves the other server running."""

import signal
import time

from deployed_cluster import run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.start_workload(pool.create_attached_disk("data"), byte_count=4 << 20).stop_requests()
    for name in ["server-0"] if is_control else ["server-0", "server-1"]:
        pool.stop_node(name, signal.SIGKILL)
    time.sleep(10)
    is_unavailable = pool.run_json("status")["health"] == "unavailable"
    is_accepted = pool.run_command("server", "abandon", "server-0", check=False).returncode == 0
    return is_unavailable and is_accepted, (
        "expected a refusal while groups are unavailable, got"
        f" is_unavailable={is_unavailable}, is_accepted={is_accepted}"
    )


run_script(run_scenario, servers=4, server_size="64M")
