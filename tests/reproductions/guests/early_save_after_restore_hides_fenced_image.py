#!/usr/bin/python3
"""After a metadata restore, the image of a fenced VM runs on its successor's data (D10, O27).

The backup has the disk attached to host-0. It is attached to host-1 by force, where a successor
writes and ends. After the restore, the fenced VM is saved before any server has reported the
revocation. Its hook's detachment then counts as a regular one, so the image may be restored.

--variant stopped-agent: the agent of host-0 is down from before the force until the restore.
--variant running-agent: it runs throughout.
--control saves the VM only after the servers have reported.
"""

import time

from guest_harness import run_scenario

SERVERS = ["server-0", "server-1", "server-2"]


def write_label(host, label):
    host.run_command(f"echo {label} | dd of=/dev/vda bs=512 conv=sync oflag=direct", 30)


def restore_metadata_without_manager(cluster, backup_path):
    # The servers store a revocation within a second.
    time.sleep(2)
    cluster.control_nodes("stop", "manager-0")
    cluster.control_nodes("wipe", "etcd-0")
    config_path = cluster.directory / "nodes/etcd-0/node.toml"
    cluster.run_command("etcd", "bootstrap", "--config", config_path)
    cluster.control_nodes("start", "etcd-0")
    cluster.run_command("metadata", "restore", backup_path)


def run_test(environment, arguments):
    fenced_host, successor_host = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    domain, image = environment.write_domain(), environment.directory / "fenced.image"
    fenced_host.run_virsh("create", domain)
    fenced_host.wait_for_boot()
    write_label(fenced_host, "fenced")
    backup_path = environment.directory / "metadata.json"
    cluster.run_command("metadata", "backup", backup_path)
    stopped_agents = ["host-0"] if arguments.variant == "stopped-agent" else []
    if stopped_agents:
        cluster.control_nodes("kill", *stopped_agents)
    cluster.attach_disk("host-1", "--force")
    successor_host.run_virsh("create", domain)
    successor_host.wait_for_boot()
    write_label(successor_host, "successor")
    successor_host.run_virsh("destroy", "payments")

    restore_metadata_without_manager(cluster, backup_path)
    cluster.control_nodes("stop", *SERVERS)
    cluster.control_nodes("start", "manager-0", *stopped_agents)
    time.sleep(5)
    if not arguments.control:
        fenced_host.run_virsh("save", "payments", image)
    cluster.control_nodes("start", *SERVERS)
    cluster.run_command("wait", "--timeout=60")
    time.sleep(3)
    if arguments.control:
        fenced_host.run_virsh("save", "payments", image)

    print(cluster.run_command("disk", "show", "payments").stdout)
    result = fenced_host.run_virsh("restore", image, check=False)
    if result.returncode != 0:
        message = result.stderr.rpartition("flowdisk: ")[2].strip()
        return False, f"expected a refusal of the fenced image, got: {message}"
    read_command = "dd if=/dev/vda bs=512 count=1 iflag=direct 2>/dev/null | head -1"
    label = fenced_host.run_command(read_command, 30)
    write_label(fenced_host, "fenced-again")
    return True, (
        f"expected a refusal of the fenced image, got a VM that read '{label}' and replaced it with"
        f" '{fenced_host.run_command(read_command, 30)}'"
    )


run_scenario(run_test, ["stopped-agent", "running-agent"])
