#!/usr/bin/python3
"""An etcd member reports readiness before it listens, so a scripted restore fails (O2, O27).

`metadata restore` follows the members' READY=1, as after `systemctl start`. --control waits for
their quorum first."""

import shutil

from deployed_cluster import run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    members = pool.list_names("etcd")
    for name in ["manager-0", *members]:
        pool.stop_node(name)
    for name in members:
        shutil.rmtree(pool.get_state_directory(name) / "etcd")
        configuration = pool.get_installed_directory(name) / "node.toml"
        pool.run_command("etcd", "bootstrap", "--config", configuration)
    for name in members:
        pool.start_node(name)
    if is_control:
        wait_until(lambda: all(map(pool.has_quorum, members)), 30)
    result = pool.run_command("metadata", "restore", backup_path, check=False)
    return result.returncode != 0, (
        f"expected the restore to succeed, got status {result.returncode} {result.stderr.strip()}"
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
