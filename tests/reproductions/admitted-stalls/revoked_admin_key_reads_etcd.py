#!/usr/bin/python3
"""A revoked admin key keeps its etcd access until etcd.crl is copied by hand (X9).

An admin client is deleted from the cluster file, and `config generate` revokes it. The API refuses
the key, but `flowdisk metadata backup` still works with it, and etcd accepts a write of a scratch
key.

--control also installs the new etcd.crl on the member.
"""

import base64
import shutil
import time

from deployed_cluster import SetupError, log_message, run_script


def run_scenario(pool, is_control):
    pool.add_node("clients", "operator", role="admin")
    pool.start_pool()
    pool.run_command("disk", "create", "payments", "--size=1M")
    credentials = shutil.copytree(pool.output_directory / "clients/operator", pool.root / "old-key")
    config = credentials / "client.toml"
    pool.run_command("disk", "list", config=config)
    del pool.sections["clients"]["operator"]
    log_message(pool.generate_files().stdout)
    if is_control:
        shutil.copy(
            pool.output_directory / "nodes/etcd-0/etcd.crl", pool.get_installed_directory("etcd-0")
        )
    time.sleep(10)
    if pool.run_command("disk", "list", config=config, check=False).returncode == 0:
        raise SetupError("the API accepts the revoked key")
    backup = pool.run_command(
        "metadata", "backup", pool.root / "backup", config=config, check=False
    )
    key = base64.b64encode(b"/access-check").decode()
    is_written = "header" in pool.call_etcd(
        "etcd-0", "/v3/kv/put", {"key": key, "value": key}, credentials
    )
    return (
        backup.returncode == 0 or is_written,
        (
            f"expected refusals 10 s after the revocation, got backup status {backup.returncode},"
            f" write accepted: {is_written}"
        ),
    )


run_script(run_scenario, hosts=0, server_size="64M")
