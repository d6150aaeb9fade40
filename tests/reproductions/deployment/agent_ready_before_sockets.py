#!/usr/bin/python3
"""An agent reports readiness to systemd before the sockets of its disks exist (O2).

It restores 8 exports every 2 ms, and sends READY=1 after the first 8. --control has one disk
instead of DISK_COUNT."""

import json
import os

from deployed_cluster import run_script

DISK_COUNT = int(os.environ.get("DISK_COUNT", 300))


def run_scenario(pool, is_control):
    pool.start_pool()
    names = [f"disk-{index}" for index in range(1 if is_control else DISK_COUNT)]
    for operation, body in (
        ("create", {"disks": [{"name": name, "size_bytes": 1 << 26} for name in names]}),
        ("attach", {"attachments": [{"disk": name, "host": "host-0"} for name in names]}),
    ):
        (pool.root / "body.json").write_text(json.dumps(body))
        pool.run_command("api", "POST", f"/v1/bulk/{operation}", "--data", pool.root / "body.json")
    socket_counts = []
    for _ in range(5):
        pool.wait_until_ready()
        pool.restart_node("host-0")
        socket_counts.append(
            sum(
                name.startswith("disk-") and name.endswith(".sock")
                for name in os.listdir(pool.root / "run/host-0")
            )
        )
    return (
        min(socket_counts) < len(names),
        f"expected {len(names)} NBD sockets at each READY=1, got {socket_counts}",
    )


run_script(run_scenario, server_size="64M")
