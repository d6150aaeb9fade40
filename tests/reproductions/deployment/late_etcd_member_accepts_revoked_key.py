#!/usr/bin/python3
"""An etcd member that missed a revocation and a restore accepts the revoked key for good (X9).

The published etcd.crl is in no backup, and no `config generate` publishes it again.
--control leaves out the restore."""

import base64
import shutil
import time

from deployed_cluster import log_message, run_script
from restore_steps import restore_metadata


def run_scenario(pool, is_control):
    pool.start_pool()
    old_credentials = shutil.copytree(pool.output_directory / "clients/admin", pool.root / "old")
    pool.stop_node("etcd-2")
    time.sleep(3)
    log_message(pool.generate_files("--reissue", "admin").stdout)
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    if not is_control:
        restore_metadata(pool, backup_path, ["etcd-0", "etcd-1"])
    shutil.rmtree(pool.get_state_directory("etcd-2") / "etcd")
    pool.start_node("etcd-2")
    pool.wait_until_ready()
    pool.generate_files()
    time.sleep(10)
    key = base64.b64encode(b"/access-check").decode()
    reply = pool.call_etcd("etcd-2", "/v3/kv/put", {"key": key, "value": key}, old_credentials)
    return "header" in reply, (
        "expected etcd to refuse the revoked key, got "
        + ("an accepted write" if "header" in reply else str(reply))
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
