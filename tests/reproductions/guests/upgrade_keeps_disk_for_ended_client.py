#!/usr/bin/python3
"""An upgraded agent keeps a disk for ever for a client that had ended before (C14, C16, U1).

stop: an import ends, and the agent of 88abd4d is then stopped with SIGTERM.
crash: the agent of 88abd4d, its guest and its socket directory vanish, as in a power loss, and the
installed release starts.
--control starts the agent of 88abd4d again.
"""

import shutil
import time
from pathlib import Path

import nbd
from guest_harness import SOURCE, kill_process, run_program, run_scenario

PREVIOUS_PROGRAM = SOURCE.resolve() / "build/release-88abd4d/flowdisk"
STATE_SAVE_SECONDS, RECONNECTION_SECONDS = 3, 22


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster

    def start_agent(program):
        run_program(program, "cluster", "start", "host-0", "--dir", cluster.directory)

    cluster.control_nodes("stop", "host-0")
    start_agent(PREVIOUS_PROGRAM)
    cluster.run_command("disk", "create", "payments", "--size=64M")
    socket_path = Path(cluster.attach_disk("host-0"))
    if arguments.variant == "stop":
        writer = nbd.NBD()
        writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
        writer.pwrite(b"x" * 512, 0)
        time.sleep(STATE_SAVE_SECONDS)
        writer.shutdown()
        cluster.control_nodes("stop", "host-0")
    else:
        guest = environment.start_guest(socket_path)
        time.sleep(STATE_SAVE_SECONDS)
        cluster.control_nodes("kill", "host-0")
        kill_process(guest.process)
        shutil.rmtree(socket_path.parent)
    start_agent(PREVIOUS_PROGRAM if arguments.control else "flowdisk")
    time.sleep(RECONNECTION_SECONDS)
    exports = cluster.list_exports()
    result = host.run_virsh("create", environment.write_domain(), check=False)
    message = result.stderr.rpartition("flowdisk: ")[2].strip() or "a running domain"
    return result.returncode != 0, (
        f"expected no client and a running domain, got {exports} and {message}"
    )


run_scenario(run_test, ["stop", "crash"])
