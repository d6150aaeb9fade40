#!/usr/bin/python3
"""`virsh` commands that work with 88abd4d fail or stall despite the changelog's steps (U1, U2).

import: an image is imported on host-0 and detached, and its new domain starts on host-1.
--control imports it on host-1.
rollback: the package of 88abd4d is installed again, and the managers have not restarted yet.
--control keeps this release's hook.
reader: a domain with a connected backup migrates from an agent of 88abd4d, with this release's
hook. --control restarts the agent with this release.
The first two take the changelog's step: an admin attaches the disk to the domain's next host.
"""

import os
import shutil
import time

import nbd
from guest_harness import SOURCE, run_program, run_scenario


def install_program(link_path, program):
    link_path.unlink(missing_ok=True)
    link_path.symlink_to(program)


def run_test(environment, arguments):
    old_program = SOURCE.resolve() / "build/release-88abd4d/flowdisk"
    link_path = environment.directory / "flowdisk"
    install_program(link_path, shutil.which("flowdisk"))
    os.environ["PATH"] = f"{link_path.parent}:{os.environ['PATH']}"
    hosts = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    if arguments.variant == "import":
        uri = cluster.attach_disk("host-1" if arguments.control else "host-0", protocol="nbd")
        run_program("qemu-io", "-f", "raw", "-c", "write 0 1M", uri)
        cluster.run_command("disk", "detach", "payments")
        if not arguments.control:
            cluster.attach_disk("host-1")
    result = hosts[1].run_virsh("create", environment.write_domain(), check=False)
    duration_seconds = 0
    if arguments.variant == "reader":
        cluster.control_nodes("stop", "host-1")
        program = "flowdisk" if arguments.control else old_program
        run_program(program, "cluster", "start", "host-1", "--dir", cluster.directory)
        cluster.run_command("wait")
        reader = nbd.NBD()
        reader.connect_uri(cluster.attach_disk("host-1", protocol="nbd"))
    elif arguments.variant == "rollback" and not arguments.control:
        install_program(link_path, old_program)
        cluster.attach_disk("host-0", "--migrate")
    if arguments.variant != "import":
        hosts[1].wait_for_boot()
        start_time = time.monotonic()
        result = hosts[1].migrate_domain(hosts[0], "--live", check=False)
        duration_seconds = time.monotonic() - start_time
    assert result.returncode == 0 or "this UUID" in result.stderr, result.stderr
    message = result.stderr.rpartition("flowdisk: ")[2].strip()
    return result.returncode != 0 or duration_seconds > 25, (
        f"expected success within 25 s, got: {message or f'success after {duration_seconds:.0f} s'}"
    )


run_scenario(run_test, ["import", "rollback", "reader"])
