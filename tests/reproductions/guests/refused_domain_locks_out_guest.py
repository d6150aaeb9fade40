#!/usr/bin/python3
"""A refused start of a domain during an agent's restart hangs the VM that has its disk (B3, C6).

The hook links the domain's PID file before it asks the agent, which then refuses the reconnection
of the VM's unprivileged QEMU despite its grant. --control starts the domain after the reconnection.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import unprivileged_qemu
from guest_harness import log_message, run_program, run_scenario
from unprivileged_qemu import VIRSH

READ_COMMAND = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct"
TIMEOUT_SECONDS = 30


def run_test(environment, arguments):
    socket_path = unprivileged_qemu.start_group_cluster(environment)
    cluster = environment.cluster
    cluster.grant_disk(65534)
    unprivileged_qemu.start_system_libvirt(environment)
    run_program(*VIRSH, "define", environment.write_domain())
    unprivileged_qemu.install_unprivileged_qemu(environment)
    guest = environment.start_guest(socket_path)
    guest.run_command(READ_COMMAND)
    cluster.control_nodes("stop", "host-0")

    def start_domain():
        time.sleep(7 if arguments.control else 0)
        return run_program(*VIRSH, "start", "payments", check=False)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(start_domain)
        time.sleep(2)
        cluster.control_nodes("start", "host-0")
    assert "in use by another VM" in future.result().stderr, future.result().stderr
    try:
        guest.run_command(READ_COMMAND, TIMEOUT_SECONDS)
    except TimeoutError:
        log = (cluster.directory / "logs/host-0.log").read_text()
        log_message([line for line in log.splitlines() if "refused process" in line])
        log_message((guest.directory / "qemu.log").read_text()[-600:])
        return True, f"expected the guest's read to complete, got no reply in {TIMEOUT_SECONDS} s"
    return False, "expected the guest's read to complete, and it did"


unprivileged_qemu.enter_namespaces()
run_scenario(run_test)
