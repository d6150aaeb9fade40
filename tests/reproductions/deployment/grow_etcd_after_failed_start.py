#!/usr/bin/python3
"""When etcd grows from one member, one failed start of the second ends the quorum for good (O24).

The new member adds itself as a voter before etcd runs. Here its peer port is in use for 3 s. Every
later start first needs a quorum, which only that member can supply. --control leaves the port
free."""

import socket
import time

from deployed_cluster import log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    for name in ("etcd-1", "etcd-2"):
        pool.add_node("etcd", name)
    log_message(pool.generate_files().stdout)
    pool.install_files("etcd-1", "etcd-2")
    with socket.socket() as listener:
        if not is_control:
            listener.bind((pool.sections["etcd"]["etcd-1"]["address"], 7380))
            listener.listen()
        pool.start_node("etcd-1")
        time.sleep(3)
    time.sleep(10)
    pool.start_node("etcd-2")
    is_complete = wait_until(lambda: all(map(pool.has_quorum, pool.list_names("etcd"))), 45)
    log_message(pool.read_log("etcd-1", 2))
    status = pool.run_command("status", check=False)
    backup = pool.run_command("metadata", "backup", pool.root / "backup.json", check=False)
    return (
        not is_complete,
        (
            f"expected 3 members with a quorum, got {pool.list_etcd_members('etcd-0')}, "
            f"quorum={pool.has_quorum('etcd-0')}, exit status {status.returncode} of 'status' and "
            f"{backup.returncode} of 'metadata backup'"
        ),
    )


run_script(run_scenario, hosts=0, server_size="64M")
