#!/usr/bin/python3
"""A VM that is stopped and started while etcd has no quorum loses its disk for ever when etcd
returns (C14, C16, B3).

The hook's "release" asks for a detachment. The manager finds no client and sends the transaction,
which times out. The next start takes the export from the agent without a manager. etcd then commits
the old transaction, and the agent ends the export under the running VM.
--control pauses etcd for as long, but only after the stop and start.
"""

import concurrent.futures
import json
import os
import random
import signal
import time
import tomllib

import psutil
from guest_harness import connect_socket, log_message, run_program, run_scenario, wait_until

BLOCKS, TIMEOUT_SECONDS = "/dev/vda 0 4096 16 8192 1 7", 30


def select_followers(cluster):
    """Makes the etcd member that the manager uses the Raft leader. Returns the names of the
    others."""
    members = tomllib.loads((cluster.directory / "cluster.toml").read_text())["etcd"]
    nodes = cluster.get_json("cluster", "ps", "--dir", cluster.directory)
    manager = psutil.Process(next(node["pid"] for node in nodes if node["name"] == "manager-0"))
    addresses = ["{}:{}".format(*item.raddr) for item in manager.connections() if item.raddr]
    leader = max(members, key=lambda member: addresses.count(member["address"]) + random.random())

    def run_etcdctl(member, *arguments):
        command = "etcdctl --cacert etcd-ca.crt --cert etcd.crt --key identity.key -w json".split()
        command += ["--endpoints", f"https://{member['address']}", *arguments]
        return run_program(*command, check=False, cwd=cluster.directory / "clients/admin").stdout

    leader_id = json.loads(run_etcdctl(leader, "endpoint", "status"))[0]["Status"]["header"][
        "member_id"
    ]
    members.remove(leader)
    for member in members:
        run_etcdctl(member, "move-leader", f"{leader_id:x}")
    time.sleep(1)
    return [member["name"] for member in members]


def destroy_domain(cluster, host, paused_members):
    """Pauses `paused_members` when QEMU exits, so that the leaders have not noticed it at the
    "release"."""
    nodes = cluster.get_json("cluster", "ps", "--dir", cluster.directory)
    with connect_socket(
        host.console_path, 60
    ) as console, concurrent.futures.ThreadPoolExecutor() as executor:
        time.sleep(0.5)
        result = executor.submit(host.run_virsh, "destroy", "payments")
        while console.recv(4096):
            pass
        time.sleep(0.1)
        for node in nodes:
            if node["name"] in paused_members:
                os.kill(node["pid"], signal.SIGSTOP)
        result.result()


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1, etcd_count=3)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    host.run_virsh("define", environment.write_domain())
    for attempt in range(1 if arguments.control else 8):
        paused_members = select_followers(cluster)
        if attempt == 0:
            host.run_virsh("start", "payments")
        destroy_domain(cluster, host, [] if arguments.control else paused_members)
        log_message("stopped")
        if host.run_virsh("start", "payments", check=False).returncode != 0:
            return False, "expected a working disk or a refused start, got a refused start"
        cluster.control_nodes("pause", *paused_members)
        host.wait_for_boot()
        log_message("started; writes: " + host.run_command(f"guest_io write {BLOCKS}"))
        time.sleep(15 if arguments.control else 0)
        cluster.control_nodes("resume", *paused_members)
        wait_until(
            lambda: cluster.run_command("disk", "list", check=False).returncode == 0, "a leader"
        )
        time.sleep(5)
        log_message(f"etcd is back; exports: {cluster.list_exports()}")
        try:
            output = host.run_command(f"guest_io check {BLOCKS}", TIMEOUT_SECONDS, check=False)
        except TimeoutError:
            output = f"no completion within {TIMEOUT_SECONDS} s"
        if "errors=0" not in output:
            events = cluster.run_command("event", "list", check=False).stdout.splitlines()
            log_message("\n".join(line for line in events if "tached" in line))
            return (
                True,
                (
                    "expected the running guest to keep its disk, got exports"
                    f" {cluster.list_exports()} and {output}"
                ),
            )
    return False, "expected the running guest to keep its disk, got that"


run_scenario(run_test)
