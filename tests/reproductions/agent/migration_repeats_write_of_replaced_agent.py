#!/usr/bin/python3
"""A write that a second agent process has fenced runs again after a migration begins (B2).

The agent of host-0 freezes with write A in flight. A replacement starts with the same credentials
and its own directories, as on a new machine. Its client reads A and writes B. The disk is then
attached to host-1 for a migration, and read there. When the first agent continues, it takes the
migration for the cause of its fence, gets the disk back and runs A again.

--new-leader also ends the replacement and restarts the manager before the migration.
--released-replacement does so with a replacement of release 0.3.0.
--no-manager runs it from a copy of the state directory while no manager runs (MOVE-36).
--control leaves the migration out.
"""

import os
import re
import shutil
import signal
import subprocess
import time

from agent_pool import WRITE, Cluster, NbdClient, connect_with_retries, run_main

BLOCK_BYTES = 4096
# The servers need over 1 s for it, so the agent freezes after only its first fragments.
WRITE_BYTES = 16 << 20


def start_replacement(cluster, socket_directory, arguments):
    directory = cluster.root / "replacement"
    shutil.copytree(cluster.directory / "nodes/host-0", directory)
    config_path = directory / "node.toml"
    config = config_path.read_text()
    for key, value in [
        ("socket_directory", socket_directory),
        ("state_directory", cluster.root / "state"),
    ]:
        value.mkdir()
        config = re.sub(rf"(?m)^{key} = .*$", f'{key} = "{value}"', config)
    if arguments.no_manager:
        shutil.copytree(
            cluster.directory / "state/host-0", cluster.root / "state", dirs_exist_ok=True
        )
    config_path.write_text(re.sub(r"(?m)^metrics_address = .*$", "", config))
    program = "flowdisk"
    if arguments.released_replacement:
        program = os.environ["FLOWDISK_SOURCE"] + "/build/release-0.3.0/flowdisk"
    return subprocess.Popen([program, "host", "--config", config_path])


def read_value(client):
    return chr(client.read_data(0, BLOCK_BYTES)[0])


def add_options(parser):
    for option in ("--new-leader", "--released-replacement", "--no-manager"):
        parser.add_argument(option, action="store_true")


def run_test(arguments):
    has_new_leader = arguments.new_leader or arguments.released_replacement or arguments.no_manager
    with Cluster(server_iops=1000) as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        first = NbdClient(path, timeout=15)
        agent_pid = cluster.list_nodes()["host-0"]["pid"]
        first.write_data(0, b"o" * BLOCK_BYTES)
        time.sleep(1)
        first.send_request(WRITE, 0, WRITE_BYTES, b"A" * WRITE_BYTES)
        time.sleep(0.4)
        os.kill(agent_pid, signal.SIGSTOP)
        if arguments.no_manager:
            cluster.control("stop", "manager-0")
        replacement = start_replacement(cluster, cluster.root / "run", arguments)
        try:
            reader = connect_with_retries(str(cluster.root / "run" / os.path.basename(path)))
            values = [read_value(reader)]
            reader.write_data(0, b"B" * BLOCK_BYTES)
            time.sleep(6)
            if has_new_leader and not arguments.control:
                replacement.terminate()
                replacement.wait()
                if not arguments.no_manager:
                    cluster.control("stop", "manager-0")
                cluster.control("start", "manager-0")
                time.sleep(5)
            if not arguments.control:
                reader.close()
                reader = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
            values.append(read_value(reader))
            os.kill(agent_pid, signal.SIGCONT)
            try:
                outcome = f"errno {first.receive_reply()[1]}"
            except OSError as error:
                outcome = repr(error)
            values.append(read_value(reader))
        finally:
            os.kill(agent_pid, signal.SIGCONT)
            replacement.terminate()
            replacement.wait()
    return values[-1] != "B", (
        f"expected the reads A, B, B around the acknowledged write of B, got {', '.join(values)}; "
        f"the single write of A got {outcome}"
    )


run_main(run_test, __doc__, add_options)
