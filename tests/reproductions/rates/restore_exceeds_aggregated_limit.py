#!/usr/bin/python3
"""A metadata restore exceeds an aggregated limit while a host reaches no manager (L7).

That host's disk has gained the whole limit since the backup. --created creates it after the backup.
--reattached detaches the other disk after the backup, and attaches it 15 s after the restore.
--control leaves the host connected.
"""

import re
import time

from rate_harness import Cluster, NbdClient, list_window_units, run_main, start_thread

LIMIT = 200


def run_test(arguments):
    with Cluster() as cluster:
        backup_path = cluster.root / "metadata.json"
        cluster.run("policy", "create", "tenant", "--type=aggregated", f"--limit={LIMIT}")
        first = NbdClient(cluster.add_disk("first", "host-0", "--policy=tenant"))
        if arguments.created:
            cluster.run("metadata", "backup", backup_path)
        second_path = cluster.add_disk("second", "host-1", "--policy=tenant")
        if not arguments.created:
            cluster.run("metadata", "backup", backup_path)
        if arguments.reattached:
            first.close()
            time.sleep(1)
            cluster.run("disk", "detach", "first")
        NbdClient(second_path).run_closed_loop(5)
        cluster.control("kill", "manager-0")
        if not arguments.control:
            # The second host gets a closed port as the manager's address.
            path = cluster.directory / "nodes/host-1/node.toml"
            pattern = r'(?s)(\[\[managers\]\].*?\naddress = "[\d.]+):\d+'
            text, count = re.subn(pattern, r"\1:1", path.read_text())
            assert count == 1
            path.write_text(text)
        cluster.control("stop", "host-1")
        cluster.control("start", "host-1")
        cluster.restore_metadata(backup_path)
        if arguments.reattached:
            time.sleep(15)
            result = cluster.run("disk", "attach", "first", "--host", "host-0", check=False)
            if not arguments.control and "silent hosts hold the whole limit" in result.stderr:
                return False, result.stderr
            first = NbdClient(cluster.attach_disk("first", "host-0"))
        clients = [first, NbdClient(second_path)]
        start_time = time.monotonic()
        start_thread(clients[1].run_closed_loop, 20)
        first.run_closed_loop(20)
        units = max(list_window_units(clients, start_time, time.monotonic()))
        print(f"highest window: {units}\n" + cluster.run("event", "list").stdout)
    return units > 1.02 * 5 * LIMIT, f"expected at most {5 * LIMIT} units in 5 s, got {units}"


def add_arguments(parser):
    parser.add_argument("--created", action="store_true")
    parser.add_argument("--reattached", action="store_true")


run_main(run_test, __doc__, add_arguments)
