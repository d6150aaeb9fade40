#!/usr/bin/python3
"""An agent that cannot save its state restarts with a former, higher limit, and loses its unstored
misses.

The state directory becomes read-only, in a private mount namespace (requires root). The limit of a
disk is lowered from 1,000 to 200, the manager is killed, a pause of the servers makes the disk miss
its reservation, and the agent restarts. --check is `limit` or `event`.
--control leaves the state file writable.
"""

import os
import subprocess
import sys
import time

from rate_harness import Cluster, NbdClient, list_window_units, run_main, start_thread
from scenario_harness import make_options

SERVERS = ("server-0", "server-1", "server-2")


def run_test(arguments):
    with Cluster(server_iops=1000) as cluster:
        path = cluster.add_disk("disk", "host-0", "--limit", 1000, "--reservation", 150)
        time.sleep(2)
        state_directory = cluster.directory / "state" / "host-0"
        if not arguments.control:
            make_read_only(state_directory)
        try:
            cluster.run("disk", "set-policy", "disk", "--limit", 200)
            time.sleep(2)
            cluster.control("kill", "manager-0")
            client = NbdClient(path)
            start_time = time.monotonic()
            thread = start_thread(client.run_closed_loop, 15)
            time.sleep(7)
            cluster.control("pause", *SERVERS)
            time.sleep(3)
            cluster.control("resume", *SERVERS)
            thread.join()
            client.wait_for_replies()
            client.close()
            windows = list_window_units([client], start_time, start_time + 15)
            if max(windows) > 1010 or min(windows) > 700:
                raise RuntimeError(
                    f"windows before the restart had {min(windows)} to {max(windows)} units"
                )
            time.sleep(6)
            cluster.control("stop", "host-0")
            restart_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() - 5))
            cluster.control("start", "host-0")
            time.sleep(2)
            client = NbdClient(path)
            start_time = time.monotonic()
            client.run_closed_loop(14)
            peak_units = max(list_window_units([client], start_time, start_time + 14))
            cluster.control("start", "manager-0")
            time.sleep(8)
            event_count = sum(event["time"] < restart_time for event in cluster.list_unmet_events())
        finally:
            if not arguments.control:
                subprocess.run(["umount", "--lazy", state_directory], check=True)
    return (
        peak_units > 1010 if arguments.check == "limit" else event_count == 0,
        (
            "expected at most 1000 units in a window and an event for a window at"
            f" {min(windows) / 750:.0%} of the reservation, got {peak_units} units and"
            f" {event_count} events"
        ),
    )


def make_read_only(directory):
    subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)


if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        os.environ | {"HAS_MOUNT_NAMESPACE": "1"},
    )
run_main(run_test, __doc__, make_options(check="limit"))
