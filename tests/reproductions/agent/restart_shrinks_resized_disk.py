#!/usr/bin/python3
"""An agent that restarts from an outdated state file exports a resized disk at its old size.

The state file cannot be saved, the disk grows, and QEMU writes into the new range. The agent then
restarts while no manager answers. QEMU reconnects and is told the old size. A write to the new
range fails, and a read of it aborts QEMU, even after the manager has returned.
--control leaves the state file writable.
"""

import subprocess
import time

from agent_pool import Cluster, connect_with_retries, run_main


def run_command(qemu, command):
    """Returns the line that reports the result."""
    print(command, file=qemu.stdin, flush=True)
    while line := qemu.stdout.readline():
        if "ops/sec" not in line:
            return line.replace("qemu-io>", "").strip()
    return "qemu-io exited"


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        time.sleep(1)
        state_files = (cluster.directory / "state" / "host-0").iterdir()
        (state_file,) = [file for file in state_files if b"host-0" in file.read_bytes()]
        if not arguments.control:
            # Each save now fails, as on a full or read-only file system.
            state_file.with_name(state_file.name + ".new").mkdir()
        cluster.run("disk", "resize", "vm", "--size", "2G")
        time.sleep(1)
        options = f"driver=nbd,server.type=unix,server.path={path},reconnect-delay=60"
        qemu = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            cwd=cluster.root,
        )
        try:
            assert run_command(qemu, "write -P 7 1536M 4k").startswith("wrote")
            cluster.control("kill", "manager-0", "host-0")
            cluster.control("start", "host-0")
            size = connect_with_retries(path).size
            start_manager = f"sleep 3; flowdisk cluster start manager-0 --dir '{cluster.directory}'"
            with subprocess.Popen(["sh", "-c", start_manager], stdout=subprocess.DEVNULL):
                write_result = run_command(qemu, "write -P 7 1536M 4k")
            cluster.run("wait")
            time.sleep(1)
            read_result = run_command(qemu, "read -P 7 1536M 4k")
        finally:
            qemu.kill()
            qemu.wait()
    is_correct = write_result.startswith("wrote") and read_result.startswith("read 4096/4096")
    return (
        not is_correct,
        (
            f"expected I/O at 1.5 GiB of the 2 GiB disk to succeed; got size {size}, "
            f"{write_result!r}, {read_result!r}"
        ),
    )


run_main(run_test, __doc__)
