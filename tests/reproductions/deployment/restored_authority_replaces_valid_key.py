#!/usr/bin/python3
"""`config generate` in a restored copy of its directory replaces a valid key without notice.

A client is added after the copy and stays in the cluster file. One request with the copy's files
for that client then revokes its installed key. --control takes the copy after the addition."""

import shutil
import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_directory = shutil.copytree(pool.output_directory, pool.root / "backup")
    pool.add_node("clients", "monitor", role="viewer")
    pool.generate_files()
    generated_directory = pool.output_directory / "clients/monitor"
    installed_config = shutil.copytree(generated_directory, pool.root / "monitor") / "client.toml"
    pool.run_command("status", config=installed_config)
    if not is_control:
        shutil.rmtree(pool.output_directory)
        backup_directory.rename(pool.output_directory)
    output = pool.generate_files().stdout
    log_message(output)
    pool.run_command("status", config=generated_directory / "client.toml", check=False)
    time.sleep(3)
    result = pool.run_command("status", config=installed_config, check=False)
    return result.returncode != 0 and "monitor" not in output, (
        "expected a valid installed key or a notice of its replacement, got status"
        f" {result.returncode} from a request with that key: {result.stderr.strip()}"
    )


run_script(run_scenario, hosts=0, server_size="64M")
