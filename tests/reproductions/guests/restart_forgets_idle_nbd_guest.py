#!/usr/bin/python3
"""After an agent's restart, the disk of a running but idle NBD guest counts as unused (C14, B2).

hook: a libvirt domain starts on that disk, and overwrites the guest's blocks.
group: with `socket_group_access`, another user overwrites those of root's guest. Needs root.
--control does not restart the agent.
"""

import os
import time

from guest_harness import run_program, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def write_from_domain(environment, host):
    if host.run_virsh("create", environment.write_domain(), check=False).returncode != 0:
        return False
    host.wait_for_boot()
    host.run_command(f"guest_io write {BLOCKS} 2")
    return True


def write_as_other_user(environment, uri):
    run_directory = os.path.dirname(os.path.dirname(uri.partition("socket=")[2]))
    for directory in [environment.directory, environment.cluster.directory, run_directory]:
        os.chmod(directory, 0o750)
    command = ["setpriv", "--reuid=65534", f"--regid={os.getgid()}", "--clear-groups"]
    command += ["qemu-io", "-f", "raw", "-c", "write 0 128k", uri]
    return run_program(*command, check=False).returncode == 0


def run_test(environment, arguments):
    if arguments.variant == "hook":
        [host] = environment.start_libvirt_hosts(1)
    else:
        environment.start_cluster("--set=socket_group_access=true", host_count=1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    cluster.grant_disk(65534)
    uri = cluster.attach_disk("host-0", protocol="nbd")
    guest = environment.start_guest(uri.partition("socket=")[2])
    guest.run_command(f"guest_io write {BLOCKS} 1")
    time.sleep(2)
    if not arguments.control:
        cluster.restart_node("host-0", "stop")
    assert cluster.attach_disk("host-0", protocol="nbd") == uri
    if arguments.variant == "hook":
        has_written = write_from_domain(environment, host)
    else:
        has_written = write_as_other_user(environment, uri)
    read = guest.run_command(f"guest_io check {BLOCKS} 1 | tail -1")
    outcome = "a second writer" if has_written else "it"
    return has_written, f"expected a refusal, got {outcome}; the guest's reads: {read}"


run_scenario(run_test, ["hook", "group"])
