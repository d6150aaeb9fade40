#!/usr/bin/python3
"""`config generate` reports a revocation as done although nodes of 6332a21 will not enforce it
(X10, X9).

Only connected servers, coordinators and managers count. Here server-2 is restarting, and afterwards
accepts the revoked host key.
--control leaves server-2 running."""

import os
import shutil
import socket
import ssl
import time

from deployed_cluster import log_message, run_script


def accepts_key(pool, server, credentials):
    """A server sends one byte after a handshake that it has accepted."""
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
    address = pool.sections["servers"][server]["address"]
    try:
        with context.wrap_socket(
            socket.create_connection((address, 7400), 5), server_hostname=address
        ) as stream:
            return stream.recv(1) == b"E"
    except OSError:
        return False


def run_scenario(pool, is_control):
    pool.start_pool()
    old_program, pool.program = pool.program, shutil.which("flowdisk")
    for name in ("etcd-0", "manager-0", "server-0", "server-1"):
        pool.restart_node(name)
        time.sleep(1)
        pool.wait_until_ready()
    if not is_control:
        pool.stop_node("server-2")
    time.sleep(1)
    result = pool.generate_files("--reissue", "host-0", check=False)
    log_message(result.stdout + result.stderr)
    if not is_control:
        pool.start_node("server-2", program=old_program)
    time.sleep(8)
    servers = [
        name
        for name in pool.list_names("servers")
        if accepts_key(pool, name, pool.get_installed_directory("host-0"))
    ]
    return (
        result.returncode == 0 and bool(servers),
        (
            "expected a failure of 'config generate' or a key that every server refuses, got"
            f" status {result.returncode} and a revoked key that {servers} accept"
        ),
    )


run_script(run_scenario, server_size="64M", program=os.environ["FLOWDISK_6332A21"])
