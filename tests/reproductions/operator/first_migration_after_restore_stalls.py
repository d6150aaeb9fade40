#!/usr/bin/python3
"""After a restore, each disk's first live migration waits as after a failed host (L5).

--control restarts the manager instead of the restore.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient

MAX_WAIT_SECONDS = 1.5


def measure_migration(cluster, source_path, host):
    """Returns the destination's socket, and the duration of its first write in seconds."""
    path = cluster.attach_disk("db", host, "--migrate")
    source, destination = NbdClient(source_path), NbdClient(path)
    for _ in range(100):
        source.write_data(0, b"A" * 512)
        time.sleep(0.02)
    source.close()
    start = time.monotonic()
    destination.write_data(0, b"B" * 512)
    duration = time.monotonic() - start
    destination.close()
    cluster.run("disk", "detach", "db", "--host", "host-0" if host == "host-1" else "host-1")
    return path, duration


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "db", "--size", "64M", "--limit", 500)
        path = cluster.attach_disk("db", "host-0")
        cluster.back_up_metadata()
        if arguments.control:
            cluster.control("stop", "manager-0")
            cluster.start_managers()
        else:
            cluster.restore_metadata()
        time.sleep(8)
        path, first_duration = measure_migration(cluster, path, "host-1")
        _, second_duration = measure_migration(cluster, path, "host-0")
        return (
            first_duration > MAX_WAIT_SECONDS,
            f"expected a wait below {MAX_WAIT_SECONDS} s, got {first_duration:.2f} s in the first "
            f"migration and {second_duration:.2f} s in the second",
        )


run_main(run_test, __doc__)
