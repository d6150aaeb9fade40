#!/usr/bin/python3
"""`disk attach --migrate` succeeds and prints the socket of the previous, ended export.

Each sync of the destination's state file takes 300 ms, which delays the status that a policy change
causes. The migration is aborted and retried meanwhile. The manager takes the delayed status of the
old export for the confirmation of the new one. --control leaves the delay out.
"""

import subprocess
import time

from agent_pool import Cluster, connect_with_retries, run_main


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        cluster.attach_disk("vm", "host-0")
        path = cluster.attach_disk("vm", "host-1", "--migrate")
        time.sleep(1)
        delay_us = 1 if arguments.control else 300000
        tracer = subprocess.Popen(
            ["strace", "-qq", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
            + ["-e", f"inject=fsync,fdatasync:delay_enter={delay_us}"]
            + ["-p", str(cluster.list_nodes()["host-1"]["pid"])]
        )
        try:
            time.sleep(1)
            assert tracer.poll() is None, "strace cannot attach to the agent"
            for weight in range(200, 205):
                cluster.run("disk", "set-policy", "vm", "--weight", weight)
                cluster.run("disk", "detach", "vm", "--host", "host-1")
                previous_path, path = path, cluster.attach_disk("vm", "host-1", "--migrate")
                if path == previous_path:
                    break
                time.sleep(2)
        finally:
            tracer.terminate()
            tracer.wait()
        try:
            connect_with_retries(path, retry_seconds=5)
            outcome = "a connection"
        except OSError as error:
            outcome = repr(error)
    return (
        outcome != "a connection",
        (
            f"expected a new path that accepts a connection; got {outcome}, same path as the ended "
            f"export: {path == previous_path}"
        ),
    )


run_main(run_test, __doc__)
