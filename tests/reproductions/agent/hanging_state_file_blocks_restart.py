#!/usr/bin/python3
"""An agent whose state file hangs serves nothing after SIGTERM or a start.

A FIFO stands in for a file system on which open() blocks.
--phase stop: a save hangs. SIGTERM closes every export, and the process then never exits.
--phase start: the load hangs. It blocks the event loop, so the manager's attachments never arrive.
--control: the same restart with an ordinary file.
"""

import os
import signal
import subprocess
import time

from agent_pool import Cluster, NbdClient, connect_with_retries, run_main, wait_until

TIMEOUT_SECONDS = 30


def add_arguments(parser):
    parser.add_argument("--phase", choices=["stop", "start"], default="stop")


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        time.sleep(1)
        state_files = (cluster.directory / "state" / "host-0").iterdir()
        (state_file,) = [file for file in state_files if b"host-0" in file.read_bytes()]
        phase = None if arguments.control else arguments.phase
        if phase == "stop":
            os.mkfifo(f"{state_file}.new")
        client = NbdClient(path)
        time.sleep(3)
        client.write_data(0, b"a" * 512)
        os.kill(cluster.list_nodes()["host-0"]["pid"], signal.SIGTERM)
        starter = None
        try:
            wait_until(
                lambda: cluster.list_nodes()["host-0"]["state"] == "stopped",
                "the agent exits after SIGTERM",
                TIMEOUT_SECONDS,
            )
            if phase == "start":
                state_file.unlink()
                os.mkfifo(state_file)
            command = ["flowdisk", "cluster", "start", "host-0", "--dir", cluster.directory]
            starter = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            assert connect_with_retries(path, TIMEOUT_SECONDS).read_data(0, 512) == b"a" * 512
        except OSError as error:
            return (
                True,
                (
                    f"expected the disk to be served within {TIMEOUT_SECONDS} s; got {error!r}, "
                    f"socket exists: {os.path.exists(path)}"
                ),
            )
        finally:
            if starter:
                starter.kill()
                starter.wait()
            cluster.control("kill", "host-0", check=False)
    return False, "expected the disk to be served after the restart, and it was"


run_main(run_test, __doc__, add_arguments)
