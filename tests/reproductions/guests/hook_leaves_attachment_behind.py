#!/usr/bin/python3
"""The libvirt hook leaves an attachment or a claim behind, which makes a later start fail (C13).

--variant aborted_migration: the destination's agent restarts while a migration is aborted. The one
"release" falls into the 20 s in which the agent expects its client, and is never repeated. The
domain's next shutdown hands the disk to that host.
--variant unplug: 'virsh detach-disk' leaves the claim, which 'flowdisk disk detach' does not
remove.
--control leaves out the agent's restart, or stops the domain instead of unplugging the disk.
"""

import concurrent.futures
import time

from guest_harness import log_message, run_scenario, wait_until


def run_test(environment, arguments):
    host, destination = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    domain = environment.write_domain()
    host.run_virsh("create", domain)
    host.wait_for_boot()
    if arguments.variant == "aborted_migration":
        with concurrent.futures.ThreadPoolExecutor() as executor:
            executor.submit(
                host.migrate_domain, destination, "--live", "--bandwidth=1", check=False
            )
            wait_until(lambda: ("host-1", 1) in cluster.list_exports(), "the destination's QEMU")
            time.sleep(4)
            if not arguments.control:
                cluster.control_nodes("kill", "host-1")
            executor.submit(host.run_virsh, "domjobabort", "payments")
            time.sleep(1)
            cluster.control_nodes("start", "host-1", check=False)
        time.sleep(30)
        log_message(f"exports 30 s after the abort: {cluster.list_exports()}")
        host.run_virsh("destroy", "payments")
    else:
        host.run_virsh(
            *(["destroy", "payments"] if arguments.control else ["detach-disk", "payments", "vda"])
        )
        wait_until(lambda: ("host-0", 1) not in cluster.list_exports(), "QEMU disconnects")
        cluster.run_command("disk", "detach", "payments")
        domain = environment.write_domain("other")
    result = host.run_virsh("create", domain, check=False)
    message = result.stderr.strip().rpartition("flowdisk: ")[2] or "one"
    return result.returncode != 0, f"expected a start on host-0, got {message}"


run_scenario(run_test, ["aborted_migration", "unplug"])
