#!/usr/bin/python3
"""With `socket_group_access`, a process of the group reads the disk of an idle QEMU client that has
not yet reconnected to a restarted agent (X4). Needs root for setpriv.

--control does not restart the agent.
"""

import os
import subprocess

from guest_harness import run_scenario


def run_test(environment, arguments):
    cluster = environment.start_cluster("--set=socket_group_access=true", host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=1G")
    cluster.grant_disk(65534)
    uri = cluster.attach_disk("host-0", protocol="nbd")
    socket_directory = os.path.dirname(uri.partition("socket=")[2])
    for directory in [environment.directory, cluster.directory, os.path.dirname(socket_directory)]:
        os.chmod(directory, 0o750)
    command = ["setpriv", "--reuid=65534", f"--regid={os.getgid()}", "--clear-groups"]
    command += ["qemu-io", "-f", "raw", uri]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.read(8) == b"qemu-io>"
        if not arguments.control:
            cluster.restart_node("host-0", "kill")
        assert cluster.attach_disk("host-0", protocol="nbd") == uri
        status = subprocess.run([*command, "-c", "read 0 4k"], timeout=30).returncode
        holder.communicate()
    subprocess.run([*command, "-c", "read 0 4k"], timeout=30, check=True)
    return status == 0, f"expected a refusal while the first client runs, got status {status}"


run_scenario(run_test)
