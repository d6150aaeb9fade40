#!/usr/bin/python3
"""After "If etcd's current data still exists, start etcd with it", the pool works again.

The machine of etcd and the manager boots from an old image. The manager wins an election there
before a server marks that etcd. The operator then starts etcd with its current data.
The servers are paused until --pause seconds after etcd's start, in place of a link that comes up
late. With --pause 0, they race with the manager.
--variant catalog: a disk was created after the image. The manager keeps running.
--variant map: only a server has restarted after the image. The operator also restarts the manager.
--control starts no manager beside the old image."""

import shutil
import signal
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until
from local_pool import get_option


def start_etcd(pool, source_directory):
    directory = pool.get_state_directory("etcd-0") / "etcd"
    shutil.rmtree(directory)
    shutil.copytree(source_directory, directory)
    pool.start_node("etcd-0")


def list_refusals(pool):
    lines = [line for name in pool.list_names() for line in pool.read_log(name).splitlines()]
    return sorted(line for line in lines if "metadata is outdated" in line)


def run_scenario(pool, is_control):
    variant = get_option("--variant", "catalog")
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("guest"), byte_count=4 << 20)
    time.sleep(2)
    directory = pool.get_state_directory("etcd-0") / "etcd"
    pool.processes["etcd-0"].send_signal(signal.SIGSTOP)
    old_directory = shutil.copytree(directory, pool.root / "old")
    pool.processes["etcd-0"].send_signal(signal.SIGCONT)
    if variant == "catalog":
        pool.create_attached_disk("later")
    else:
        pool.restart_node("server-1")
        time.sleep(2)
        pool.wait_until_ready()
    time.sleep(3)
    for name in "manager-0", "etcd-0":
        pool.stop_node(name, signal.SIGKILL)
    current_directory = shutil.copytree(directory, pool.root / "current")

    if not is_control:
        pool.start_node("manager-0")
    pause_seconds = get_option("--pause", 1.0)
    servers = [pool.processes[name] for name in pool.list_names("servers") if pause_seconds]
    for process in servers:
        process.send_signal(signal.SIGSTOP)
    start_etcd(pool, old_directory)
    if servers:
        wait_until(lambda: pool.has_quorum("etcd-0"), 10)
        time.sleep(pause_seconds)
    for process in servers:
        process.send_signal(signal.SIGCONT)
    if not wait_until(lambda: list_refusals(pool), 20):
        raise SetupError("no node has refused the old image within 20 s")
    time.sleep(3)
    log_message(f"elections: {pool.read_log('manager-0').count('leads with epoch')}")
    log_message(list_refusals(pool)[0])

    pool.stop_node("etcd-0")
    if variant == "map":
        pool.stop_node("manager-0")
    start_etcd(pool, current_directory)
    if "manager-0" not in pool.processes:
        pool.start_node("manager-0")
    time.sleep(5)
    result = pool.wait_until_ready(20, check=False)
    workload.take_longest_stall()
    pool.stop_node("server-2", signal.SIGKILL)
    time.sleep(12)
    stall = workload.take_longest_stall()
    return result.returncode != 0 or stall > 10, (
        "expected a ready pool and a failover with etcd's current data, got"
        f" '{result.stderr.strip() or 'a ready pool'}' and a stall of {stall:.1f} s"
    )


run_script(run_scenario, servers=4)
