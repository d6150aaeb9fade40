#!/usr/bin/python3
"""A VM that is paused during an agent restart is later saved to an image that cannot be restored
(C6).

QEMU restarts the rings of the paused VM when it reconnects, and the agent completes the requests.
The save does not stop them again, so it stores a stale index. 'virsh managedsave' succeeds and ends
the VM.
--variant outage pauses before the next agent starts, and reconnection before QEMU reconnects to it.
--variant resumption first resumes the VM during the outage, which closes its connection.
--control restarts the agent before the pause.
"""

import time

from guest_harness import run_scenario


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    host.run_virsh("define", environment.write_domain())
    host.run_virsh("start", "payments")
    host.wait_for_boot()
    host.start_load(depth=8, read_percent=50)
    cluster.control_nodes("stop", "host-0")
    time.sleep(0.5)
    if arguments.variant == "resumption":
        host.run_virsh("suspend", "payments")
        host.run_virsh("resume", "payments")
    if not arguments.control and arguments.variant != "reconnection":
        host.run_virsh("suspend", "payments")
    cluster.control_nodes("start", "host-0")
    if not arguments.control and arguments.variant == "reconnection":
        time.sleep(0.3)
        host.run_virsh("suspend", "payments")
    time.sleep(5)
    host.run_virsh("suspend", "payments")
    host.run_virsh("managedsave", "payments", "--running")
    result = host.run_virsh("start", "payments", check=False)
    if result.returncode != 0:
        return True, "expected a restored VM, got: " + " ".join(result.stderr.split())[:330]
    output = host.stop_load(30)
    return "errors=0" not in output, f"expected a restored VM without I/O errors, got {output}"


run_scenario(run_test, ["outage", "reconnection", "resumption"])
