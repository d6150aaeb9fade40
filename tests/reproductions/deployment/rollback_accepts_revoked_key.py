#!/usr/bin/python3
"""After a rollback to 88abd4d, etcd accepts a key that this release has revoked (X9, U2).

88abd4d reads the installed etcd.crl, which no step updates. --control installs the current files
before the rollback."""

import base64
import os
import shutil

from deployed_cluster import SetupError, log_message, run_script

OLD_PROGRAM = os.environ["FLOWDISK_SOURCE"] + "/build/release-88abd4d/flowdisk"


def run_scenario(pool, is_control):
    pool.start_pool()
    old_credentials = shutil.copytree(pool.output_directory / "clients/admin", pool.root / "old")
    log_message(pool.generate_files("--reissue", "admin").stdout)
    key = base64.b64encode(b"/access-check").decode()

    def is_write_accepted():
        entry = {"key": key, "value": key}
        return "header" in pool.call_etcd("etcd-0", "/v3/kv/put", entry, old_credentials)

    if is_write_accepted():
        raise SetupError("etcd accepts the revoked key before the rollback")
    if is_control:
        pool.install_files("etcd-0")
    for name in reversed(pool.list_names()):
        pool.restart_node(name, program=OLD_PROGRAM)
    pool.wait_until_ready()
    is_accepted = is_write_accepted()
    return is_accepted, f"expected etcd to refuse the revoked key, got is_accepted={is_accepted}"


run_script(run_scenario, hosts=0, server_size="64M")
