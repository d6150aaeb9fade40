#!/usr/bin/python3
"""After the installation of 88abd4d for a rollback, no domain starts until the agent restarts (U2).

That hook links no PID file, so the agent refuses an unprivileged QEMU. Needs root: the system
libvirtd runs with private mounts. --control keeps this release's hook.
"""

import os
import subprocess

from guest_harness import SOURCE, Console, run_program, run_scenario
from unprivileged_qemu import VIRSH, enter_namespaces, start_group_cluster, start_system_libvirt


def run_test(environment, arguments):
    start_group_cluster(environment)
    if not arguments.control:
        os.environ["PATH"] = f"{SOURCE.resolve()}/build/release-88abd4d:{os.environ['PATH']}"
    start_system_libvirt(environment)
    console = Console()
    console.console_path = "/run/payments.console"
    domain_path = environment.write_domain()
    try:
        run_program(*VIRSH, "create", domain_path, timeout=40)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        log = (environment.cluster.directory / "logs/host-0.log").read_text()
        assert "refused process" in log, error
        return True, "expected a running domain, got: " + " ".join(str(error).split())[-200:]
    console.wait_for_boot()
    console.run_command("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
    return False, "expected a running domain, got it"


enter_namespaces()
run_scenario(run_test)
