#!/usr/bin/python3
"""`config generate` in a restored copy of its directory confirms a revocation without effect (X9).

A client gets a new key after the copy, and is later deleted from the cluster file. --reissue
replaces that key instead. --control takes the copy after the new key."""

import shutil
import sys
import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    pool.add_node("clients", "monitor", role="viewer")
    pool.start_pool()
    backup_directory = shutil.copytree(pool.output_directory, pool.root / "backup")
    pool.generate_files("--reissue", "monitor")
    credentials = shutil.copytree(pool.output_directory / "clients/monitor", pool.root / "monitor")
    if not is_control:
        shutil.rmtree(pool.output_directory)
        backup_directory.rename(pool.output_directory)
    if "--reissue" in sys.argv:
        result = pool.generate_files("--reissue", "monitor", check=False)
    else:
        del pool.sections["clients"]["monitor"]
        result = pool.generate_files(check=False)
    log_message(result.stdout + result.stderr)
    time.sleep(5)
    status = pool.run_command("status", config=credentials / "client.toml", check=False).returncode
    return result.returncode == 0 and status == 0, (
        f"expected a failed 'config generate' or a refused key, got status {result.returncode} from"
        f" the former and {status} from a request with that key"
    )


run_script(run_scenario, hosts=0, server_size="64M")
