#!/usr/bin/python3
"""A domain that starts during an agent's restart gets the disk of a running vhost-user VM (C14).

The hook waits for the agent, and asks it before the first VM's QEMU has reconnected.
--control starts the domain 5 s after the restart.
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
    time.sleep(2)
    cluster.control_nodes("stop", "host-0")

    def start_domain():
        time.sleep(7 if arguments.control else 0)
        return host.run_virsh("start", "payments", check=False)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(start_domain)
        time.sleep(2)
        cluster.control_nodes("start", "host-0")
    if future.result().returncode != 0:
        assert "in use by another VM" in future.result().stderr, future.result().stderr
        return False, "expected a refusal, got it"
    host.wait_for_boot()
    host.run_command(f"guest_io write {BLOCKS} 2")
    read = guest.run_command(f"guest_io check {BLOCKS} 1 | tail -1")
    return True, f"expected a refusal, got a second writer; the first guest's reads: {read}"


run_scenario(run_test)
