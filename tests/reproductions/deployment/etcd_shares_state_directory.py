#!/usr/bin/python3
"""A server's file may lie in an etcd member's state_directory, which the restore procedure erases
(X11, O27, B1).

Three machines each run an etcd member and a server, with one state_directory per machine. `config
generate` accepts that. Step 2 of the documented restore unlinks every device file. Health returns
to "ok", and the next restart of the pool loses all data. --control gives each node its own
directory."""

import shutil
import signal
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    for index in range(3):
        member, server = (
            pool.sections["etcd"][f"etcd-{index}"],
            pool.sections["servers"][f"server-{index}"],
        )
        server["address"] = member["address"]
        member["state_directory"] = f"{pool.root}/machine-{index}"
        if not is_control:
            server["state_directory"] = member["state_directory"]
    if (result := pool.generate_files(check=False)).returncode != 0:
        return False, f"expected intact data or a refusal, got the refusal {result.stderr.strip()}"
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    pool.run_command("metadata", "backup", pool.root / "metadata.json")

    for name in pool.list_names("managers", "etcd"):
        pool.stop_node(name, signal.SIGKILL)
    for name, keys in pool.sections["etcd"].items():
        shutil.rmtree(keys["state_directory"])
        pool.run_command(
            "etcd", "bootstrap", "--config", pool.get_installed_directory(name) / "node.toml"
        )
        pool.start_node(name)
    if not wait_until(lambda: all(map(pool.has_quorum, pool.list_names("etcd"))), 60):
        raise SetupError("etcd has no quorum after the bootstrap")
    pool.run_command("metadata", "restore", pool.root / "metadata.json")
    pool.start_node("manager-0")
    pool.wait_until_ready()
    time.sleep(5)
    health = pool.run_json("status")["health"]
    workload.stop_requests()

    for name in pool.list_names("servers"):
        pool.stop_node(name, signal.SIGKILL)
    for name in pool.list_names("servers"):
        pool.start_node(name)
    pool.wait_until_ready(20, check=False)
    log_message(pool.read_log("server-2", 1))
    try:
        outcome = f"{workload.count_wrong_sectors(timeout_seconds=15)} wrong sectors"
    except OSError as error:
        outcome = f"a failed read ({error})"
    return (
        outcome != "0 wrong sectors",
        (
            f"expected intact data, got health {health} after the restore, and after the servers'"
            f" restart {outcome} and the problems {pool.run_json('status')['problems']}"
        ),
    )


run_script(run_scenario, etcd=3, server_size="64M")
