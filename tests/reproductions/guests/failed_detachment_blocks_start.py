#!/usr/bin/python3
"""A domain that stops just after etcd lost its quorum does not start again on its host (C14, C15).

The leader announces the detachment to the agent, cannot commit it, and steps down. The disk stays
attached, but its export accepts no connection until a leader returns.
--control stops the domain after the leader has stepped down.
"""

import subprocess
import time

from guest_harness import log_message, run_scenario


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    host.run_virsh("define", environment.write_domain())
    host.run_virsh("start", "payments")
    host.wait_for_boot()
    cluster.control_nodes("kill", "etcd-0")
    time.sleep(20 if arguments.control else 0)
    host.run_virsh("destroy", "payments")
    log_message("the domain has stopped")
    try:
        host.run_virsh("start", "payments", timeout=45)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        return True, "expected a running domain, got: " + " ".join(str(error).split())[-300:]
    host.wait_for_boot()
    host.run_command("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
    return False, "expected a running domain, got it"


run_scenario(run_test)
