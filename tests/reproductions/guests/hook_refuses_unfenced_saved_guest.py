#!/usr/bin/python3
"""The hook refuses the restore of a domain that was never fenced (C13, C17).

leader: the leader is killed between the commit of the save's detachment and its reply.
--control kills it after `virsh managedsave` has returned.
reader: a backup is connected when the domain migrates away, so an admin detaches the source. An
image that is saved later is then restored on that host. --control has no backup.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import nbd
from guest_harness import run_scenario


def restore_after_leader_failure(cluster, host, arguments):
    for _ in range(5):
        socket_path = cluster.attach_disk("host-0")
        leader = cluster.get_json("status")["leader"]
        nodes = cluster.get_json("cluster", "ps", "--dir", cluster.directory)
        [leader_pid] = [node["pid"] for node in nodes if node["name"] == leader]
        with ThreadPoolExecutor() as executor:
            save = executor.submit(host.run_virsh, "managedsave", "payments")
            while not save.done() and (arguments.control or os.path.exists(socket_path)):
                os.sched_yield()
            os.kill(leader_pid, signal.SIGKILL)
            save.result()
        cluster.restart_node(leader)
        cluster.run_command("wait")
        result = host.run_virsh("start", "payments", check=False)
        if result.returncode != 0:
            break
    return result


def restore_on_former_host(cluster, source, destination, arguments):
    reader = nbd.NBD()
    reader.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    if arguments.control:
        reader.shutdown()
    source.migrate_domain(destination, "--live")
    if not arguments.control:
        reader.shutdown()
        cluster.run_command("disk", "detach", "payments", "--host=host-0")
    image_path = cluster.directory.parent / "image"
    destination.run_virsh("save", "payments", image_path)
    return source.run_virsh("restore", image_path, check=False)


def run_test(environment, arguments):
    host, other_host = environment.start_libvirt_hosts(2, manager_count=2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    host.run_virsh("define", environment.write_domain())
    host.run_virsh("start", "payments")
    host.wait_for_boot()
    if arguments.variant == "leader":
        result = restore_after_leader_failure(cluster, host, arguments)
    else:
        result = restore_on_former_host(cluster, host, other_host, arguments)
    assert result.returncode == 0 or "may be fenced" in result.stderr, result.stderr
    message = result.stderr.rpartition("flowdisk: ")[2].strip() or "success"
    return result.returncode != 0, f"expected a restored VM, got: {message}"


run_scenario(run_test, ["leader", "reader"])
