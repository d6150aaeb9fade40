#!/usr/bin/python3
"""`config generate` in a restored copy of its directory lets a revoked key into etcd again (X9).

The copy lacks one revocation, so the next etcd.crl lacks it too. The command fails and says to
install that file. --control takes the copy after that revocation."""

import base64
import shutil
import time

from deployed_cluster import SetupError, log_message, run_script


def has_etcd_access(pool, credentials):
    key = base64.b64encode(b"/access-check").decode()
    return "header" in pool.call_etcd("etcd-0", "/v3/kv/put", {"key": key}, credentials)


def run_scenario(pool, is_control):
    pool.add_node("clients", "second", role="admin")
    pool.start_pool()
    backup_directory = shutil.copytree(pool.output_directory, pool.root / "backup")
    pool.add_node("clients", "first", role="admin")
    pool.generate_files()
    credentials = shutil.copytree(pool.output_directory / "clients/first", pool.root / "first")
    del pool.sections["clients"]["first"]
    pool.generate_files()
    if has_etcd_access(pool, credentials):
        raise SetupError("etcd accepts the key just after its revocation")
    if not is_control:
        shutil.rmtree(pool.output_directory)
        backup_directory.rename(pool.output_directory)
    del pool.sections["clients"]["second"]
    result = pool.generate_files(check=False)
    log_message(result.stdout + result.stderr)
    pool.install_files("etcd-0")
    pool.restart_node("etcd-0")
    pool.wait_until_ready()
    log_message(pool.generate_files(check=False).stderr)
    time.sleep(5)
    has_access = has_etcd_access(pool, credentials)
    return has_access, f"expected etcd to refuse the revoked key, got has_access={has_access}"


run_script(run_scenario, hosts=0, server_size="64M")
