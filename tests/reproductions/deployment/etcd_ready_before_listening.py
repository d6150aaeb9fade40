#!/usr/bin/python3
"""An etcd member reports readiness before it listens, so a scripted restore fails (O2, O27).

`metadata restore` follows the members' READY=1, as after `systemctl start`. --control waits for
their quorum first. --late starts the members only once the restore has tried to connect.
--listen checks that the first member listens after its READY=1."""

import shutil
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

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
    endpoints = [(pool.sections["etcd"][name]["address"], 7379) for name in members]
    if "--listen" in sys.argv:
        pool.start_node(members[0])
        with socket.socket() as connection:
            error = connection.connect_ex(endpoints[0])
        return error != 0, f"expected a connection after READY=1, got errno {error}"

    def restore_metadata():
        return pool.run_command("metadata", "restore", backup_path, check=False)

    with ThreadPoolExecutor() as executor:
        early_restore = None
        if "--late" in sys.argv:
            with socket.create_server(endpoints[-1]) as listener:
                listener.settimeout(60)
                early_restore = executor.submit(restore_metadata)
                listener.accept()[0].close()
        for name in members:
            pool.start_node(name)
        if is_control:
            wait_until(lambda: all(map(pool.has_quorum, members)), 30)
        result = early_restore.result() if early_restore else restore_metadata()
    return result.returncode != 0, (
        f"expected the restore to succeed, got status {result.returncode} {result.stderr.strip()}"
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
