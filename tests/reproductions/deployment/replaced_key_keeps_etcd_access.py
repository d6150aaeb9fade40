#!/usr/bin/python3
"""A key that is replaced by deleting pool/nodes/NAME keeps its etcd access for good (X9).

docs/security.md offers this procedure, and the pool then lists the old key as revoked. But no
`config generate` puts it on etcd.crl, so it still reads and writes the metadata after every member
has the newest list and has restarted. --control replaces the key with --reissue."""

import base64
import shutil
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    old_credentials = shutil.copytree(
        pool.get_installed_directory("server-0"), pool.root / "old-key"
    )
    if is_control:
        log_message(pool.generate_files("--reissue", "server-0").stdout)
    else:
        shutil.rmtree(pool.output_directory / "nodes/server-0")
        log_message(pool.generate_files().stdout)
    pool.install_files("server-0")
    pool.restart_node("server-0")
    pool.wait_until_ready()
    if not wait_until(lambda: "server-0" in pool.run_command("revocation", "list").stdout, 20):
        raise SetupError("the pool does not list the old key as revoked")
    log_message(pool.run_command("revocation", "list").stdout)
    log_message(pool.generate_files().stdout)
    pool.install_files("etcd-0")
    pool.restart_node("etcd-0")
    if not wait_until(lambda: pool.has_quorum("etcd-0"), 30):
        raise SetupError("etcd-0 did not restart")
    time.sleep(3)
    key = base64.b64encode(b"/access-check").decode()
    reply = pool.call_etcd("etcd-0", "/v3/kv/put", {"key": key, "value": key}, old_credentials)
    return "header" in reply, (
        "expected etcd to refuse the revoked key, got "
        + ("an accepted write" if "header" in reply else str(reply))
    )


run_script(run_scenario, hosts=0, server_size="64M")
