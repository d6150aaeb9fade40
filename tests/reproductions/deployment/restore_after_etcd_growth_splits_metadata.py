#!/usr/bin/python3
"""After etcd has grown from one member to three, the documented restore creates two etcd clusters
(O19, O27, B2).

No printed step gives etcd-0 a new node.toml, so its bootstrap creates a cluster of one beside that
of the two others. No client compares cluster ids. A manager on the empty cluster asks for `metadata
restore`, which then succeeds a second time. Two managers lead, with different disks and
attachments. --control installs etcd-0's new files first."""

import shutil
import signal
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until
from printed_steps import follow_steps


def write_client_config(pool, manager):
    """Returns the path of a client.toml that lists one manager."""
    path = pool.output_directory / f"client-{manager}.toml"
    address = pool.sections["managers"][manager]["address"]
    path.write_text(
        f'managers = ["https://{address}:7443"]\ncredentials_directory = "clients/admin"\n'
    )
    return path


def list_leaders(pool):
    return [
        name
        for name in pool.list_names("managers")
        if '"is_leader":true'
        in pool.run_command(
            "api", "GET", "/v1/manager", check=False, config=write_client_config(pool, name)
        ).stdout.replace(" ", "")
    ]


def run_scenario(pool, is_control):
    pool.start_pool()
    for name in ("etcd-1", "etcd-2"):
        pool.add_node("etcd", name)
    follow_steps(pool, pool.generate_files().stdout, pause_seconds=1)
    if not wait_until(lambda: all(map(pool.has_quorum, pool.list_names("etcd"))), 60):
        raise SetupError("the new etcd members have not joined")
    pool.wait_until_ready()
    pool.run_command("metadata", "backup", pool.root / "metadata.json")
    if is_control:
        pool.install_files("etcd-0")

    for name in pool.list_names("managers", "etcd"):
        pool.stop_node(name, signal.SIGKILL)
    for name in reversed(pool.list_names("etcd")):
        shutil.rmtree(pool.get_state_directory(name))
        pool.run_command(
            "etcd", "bootstrap", "--config", pool.get_installed_directory(name) / "node.toml"
        )
        pool.start_node(name)
    wait_until(lambda: all(map(pool.has_quorum, pool.list_names("etcd"))), 30)
    replies = [
        pool.call_etcd(name, "/v3/kv/range", {"key": "AA=="}) for name in pool.list_names("etcd")
    ]
    cluster_ids = {reply["header"]["cluster_id"] for reply in replies if "header" in reply}
    if (
        result := pool.run_command("metadata", "restore", pool.root / "metadata.json", check=False)
    ).returncode:
        return False, f"expected one leader or a refusal, got the refusal {result.stderr.strip()}"
    restore_count = 1

    # Each process chooses its etcd member at random.
    for _ in range(3 if len(cluster_ids) == 1 else 15):
        for name in pool.list_names("managers"):
            pool.restart_node(name)
        time.sleep(4)
        if len(leaders := list_leaders(pool)) > 1:
            break
        if any(
            "run 'flowdisk metadata restore'" in pool.read_log(name, 2)
            for name in pool.list_names("managers")
        ):
            result = pool.run_command(
                "metadata", "restore", pool.root / "metadata.json", check=False
            )
            log_message(f"a manager asks for a restore: {(result.stdout or result.stderr).strip()}")
            restore_count += result.returncode == 0
    disk_names = {}
    if len(leaders) > 1:
        pool.run_command("disk", "create", "payments", "--size", "64M")
        for name in leaders:
            disk_names[name] = [
                disk["name"]
                for disk in pool.run_json("disk", "list", config=write_client_config(pool, name))
            ]
    return (
        len(cluster_ids) > 1,
        (
            f"expected one etcd cluster and one leader, got {len(cluster_ids)} clusters, "
            f"{restore_count} accepted restores, the leaders {leaders}, their disks {disk_names}"
        ),
    )


run_script(run_scenario, managers=3, server_size="64M")
