#!/usr/bin/python3
"""B3, A1: reads wait without bound for a server that cannot use the connections that it opens.

A packet filter drops the connections that server-0 opens, to its peers and to etcd. Connections to
it work. It gets no read lease, and holds every read without a reply. It cannot evict itself without
etcd, its peers see a healthy server, and the host does not move the reads to the other copy.

--control leaves its connections to etcd intact.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated


def main(directory):
    cluster = Cluster(directory, range(4), etcd_count=3)
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    time.sleep(3)
    ports = "7500-7599" if "--control" in sys.argv else "{ 7379, 7420, 7500-7599 }"
    cluster.set_rules(
        [f"ip saddr {cluster.format_addresses(['server-0'], (0, 1, 2))} tcp dport {ports} drop"]
    )
    time.sleep(40)
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    stall = probe.get_longest_stall()
    print(
        f"expected a stall of at most 10 s, got {stall:.1f} s"
        + (" and still waiting" if probe.get_current_wait() > 10 else "")
    )
    return int(stall > 10)


run_isolated(main)
