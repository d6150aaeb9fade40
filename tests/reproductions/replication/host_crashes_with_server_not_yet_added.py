#!/usr/bin/python3
"""B3, O18, O20: host agents crash when a server fails while their cluster file lists a server that
is not added yet.

The cluster file gets new servers, and `flowdisk server add` has not run yet. A host starts with
that file, so it has more links than the map has servers. At the next map with a down server, it
indexes the map out of bounds.

--control runs `flowdisk server add` first. --new-servers N sets the number of new servers (2).
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, run_isolated, wait_until


def main(directory):
    new_count = (
        int(sys.argv[sys.argv.index("--new-servers") + 1]) if "--new-servers" in sys.argv else 2
    )
    cluster = Cluster(directory, range(4), host_count=4)
    uris = [cluster.create_disk(f"disk-{host}", "30M", host) for host in cluster.hosts]
    new_servers = [cluster.describe_server(4 + index) for index in range(new_count)]
    cluster.generate_configuration()
    for name in new_servers:
        cluster.start_node(name)
        if "--control" in sys.argv:
            cluster.run_cli("server", "add", name)
    for host in cluster.hosts:
        cluster.kill_node(host)
        cluster.start_node(host)
    time.sleep(6)
    probes = [LatencyProbe(uri) for uri in uris]
    time.sleep(2)

    def list_exit_codes():
        return {
            host: code
            for host in cluster.hosts
            if (code := cluster.processes[host].poll()) is not None
        }

    cluster.kill_node("server-0")
    wait_until(lambda: len(list_exit_codes()) == len(cluster.hosts), 10)
    time.sleep(0.5)
    error_count = sum(probe.error is not None for probe in probes)
    print(
        f"expected 0 agent exits and 0 client errors, got exit codes {list_exit_codes()} and"
        f" {error_count} client errors"
    )
    return int(bool(list_exit_codes()) or error_count > 0)


run_isolated(main)
