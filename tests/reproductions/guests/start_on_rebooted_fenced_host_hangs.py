#!/usr/bin/python3
"""On a host that has rebooted, 'virsh start' of a domain that now runs elsewhere hangs instead of
failing (C14).

The hook waits for the agent, which lists its stored export as usable before it has heard of the
forced attachment. The socket then ends, and QEMU waits for it without a timeout. The host's network
is simulated as ready up to 1 s after its agent, by a pause of the manager and the servers.
--control starts the domain 5 s after the agent.
"""

import concurrent.futures
import subprocess
import time

from guest_harness import run_scenario

PEERS, TIMEOUT_SECONDS = ["manager-0", "server-0", "server-1", "server-2"], 60


def run_test(environment, arguments):
    rebooted, successor = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    domain = environment.write_domain()
    rebooted.run_virsh("define", domain)
    cluster.attach_disk("host-0")
    cluster.control_nodes("kill", "host-0")
    cluster.attach_disk("host-1", "--force")
    successor.run_virsh("create", domain)
    if arguments.control:
        cluster.control_nodes("start", "host-0")
        time.sleep(5)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        start = executor.submit(
            rebooted.run_virsh, "start", "payments", check=False, timeout=TIMEOUT_SECONDS
        )
        time.sleep(2)
        cluster.control_nodes("pause", *PEERS)
        executor.submit(cluster.control_nodes, "start", "host-0", check=False)
        link = rebooted.directory / "run/flowdisk-libvirt/payments.sock"
        deadline = time.monotonic() + 1
        while not link.is_symlink() and time.monotonic() < deadline:
            time.sleep(0.002)
        cluster.control_nodes("resume", *PEERS)
        try:
            result = start.result()
        except subprocess.TimeoutExpired:
            return (
                True,
                f"expected a refusal, got no answer of 'virsh start' within {TIMEOUT_SECONDS} s",
            )
    if result.returncode == 0:
        return True, "expected a refusal, got a second running domain whose disk does not work"
    return False, "expected a refusal, got: " + result.stderr.strip().rpartition("flowdisk: ")[2]


run_scenario(run_test)
