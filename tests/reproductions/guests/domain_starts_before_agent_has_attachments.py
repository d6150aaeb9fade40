#!/usr/bin/python3
"""A domain gets the disk of a running VM from an agent that has lost its state file (C14, B2).

The hook looks for a guest while the agent still waits for its attachments, and not again after
the manager has answered. The manager is paused for 3 s. --control keeps the state file.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from guest_harness import run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    host.run_virsh("define", environment.write_domain())
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command(f"guest_io write {BLOCKS} 1")
    cluster.control_nodes("kill", "host-0")
    if not arguments.control:
        next(cluster.directory.rglob("host.state")).unlink()
    cluster.control_nodes("pause", "manager-0")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.control_nodes, "start", "host-0")
        future = executor.submit(host.run_virsh, "start", "payments", check=False)
        time.sleep(3)
        cluster.control_nodes("resume", "manager-0")
    if future.result().returncode != 0:
        assert "in use by another VM" in future.result().stderr, future.result().stderr
        return False, "expected a refusal, got it"
    host.wait_for_boot()
    host.run_command(f"guest_io write {BLOCKS} 2", check=False)
    read = guest.run_command(f"guest_io check {BLOCKS} 1 | tail -1")
    return True, f"expected a refusal, got a second VM; the first guest's reads: {read}"


run_scenario(run_test)
