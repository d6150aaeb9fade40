#!/usr/bin/python3
"""The hook starts a vhost-user domain before `upgrade finalize`; a rollback then hangs it (U5, U2).

The trigger is the image import of docs/vms.md, which leaves the disk attached to the domain's host.
--control detaches the disk after the import.
"""

import os
from pathlib import Path

from guest_harness import LibvirtHost, log_message, run_program, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def run_test(environment, arguments):
    new_path = os.environ["PATH"]
    old_path = f"{Path(os.environ['FLOWDISK_D64D0FD']).parent}:{new_path}"
    released_path = f"{Path(os.environ['FLOWDISK_RELEASED_PROGRAM']).parent}:{new_path}"

    def restart_nodes(search_path, *names):
        for name in names:
            os.environ["PATH"] = search_path
            cluster.restart_node(name, "stop")
            os.environ["PATH"] = new_path
            cluster.run_command("wait")

    os.environ["PATH"] = old_path
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M")
    for path in (released_path, new_path):
        restart_nodes(
            path, "manager-0", "coordinator-0", "server-0", "server-1", "server-2", "host-0"
        )
    node_files = {path: path.read_text() for path in cluster.directory.glob("nodes/*/node.toml")}
    cluster_file = cluster.directory / "cluster.toml"
    node_files[cluster_file] = cluster_file.read_text()
    cluster_file.write_text("libvirt_hook = true\n" + cluster_file.read_text())
    cluster.run_command("config", "generate", cluster_file, "--output", cluster.directory)
    # Only hooks/host-0 is deployed. The nodes keep files that the earlier release accepts.
    for path, text in node_files.items():
        path.write_text(text)
    assert not cluster.get_json("status")["upgrade_finalized"]
    host = LibvirtHost(environment, "host-0")
    run_program(
        "qemu-io", "-f", "raw", "-c", "write 0 1M", cluster.attach_disk("host-0", protocol="nbd")
    )
    if arguments.control:
        cluster.run_command("disk", "detach", "payments")
    result = host.run_virsh("create", environment.write_domain(), check=False)
    if result.returncode != 0:
        assert "upgrade finalize" in result.stderr, result.stderr
        return False, "expected a refusal, got: " + " ".join(result.stderr.split())[-120:]
    host.wait_for_boot()
    log_message("before the rollback: " + host.run_command(f"guest_io write {BLOCKS} 1"))
    restart_nodes(released_path, "host-0")
    try:
        outcome = host.run_command(f"guest_io write {BLOCKS} 2", 30)
    except TimeoutError:
        outcome = "no completion in 30 s"
    return (
        True,
        (
            "expected a refusal before finalize, got a running domain; after the host's rollback:"
            f" {outcome}"
        ),
    )


run_scenario(run_test)
