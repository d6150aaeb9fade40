#!/usr/bin/python3
"""`metadata restore` fails if the first server has got a new address since the backup (O27, O20).

It asks that server at the backup's address only, although the next server's map has the new one.
The error says that the running server must run, or be declared lost for good. --control changes no
address."""

import shutil
import signal

from deployed_cluster import SetupError, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.run_command("metadata", "backup", pool.root / "metadata.json")
    if not is_control:
        pool.sections["servers"]["server-0"]["address"] = pool.allocate_address()
    pool.generate_files()
    pool.stop_node("server-0")
    pool.install_files("server-0")
    pool.run_command("server", "update", "server-0")
    pool.start_node("server-0")
    pool.wait_until_ready()

    for name in ("manager-0", "etcd-0"):
        pool.stop_node(name, signal.SIGKILL)
    shutil.rmtree(pool.get_state_directory("etcd-0"))
    pool.run_command(
        "etcd", "bootstrap", "--config", pool.get_installed_directory("etcd-0") / "node.toml"
    )
    pool.start_node("etcd-0")
    if not wait_until(lambda: pool.has_quorum("etcd-0"), 30):
        raise SetupError("etcd has no quorum after the bootstrap")
    result = pool.run_command("metadata", "restore", pool.root / "metadata.json", check=False)
    return (
        result.returncode != 0,
        (
            "expected a restore while every server runs, got status "
            f"{result.returncode}: {(result.stderr or result.stdout).strip()}"
        ),
    )


run_script(run_scenario, hosts=0, server_size="64M")
