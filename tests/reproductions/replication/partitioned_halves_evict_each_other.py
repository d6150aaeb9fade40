#!/usr/bin/python3
"""B3: two halves of the servers that cannot reach each other evict each other in turn.

The host and etcd reach all four servers. Each half has both copies of some groups, so the eviction
of either half makes groups unavailable.

--control leaves the partition out.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated


def main(directory):
    cluster = Cluster(directory, range(4))
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    time.sleep(2)
    first, second = (
        cluster.format_addresses(names, (1, 2))
        for names in (cluster.servers[:2], cluster.servers[2:])
    )
    if "--control" not in sys.argv:
        cluster.set_rules(
            [f"ip saddr {first} ip daddr {second} drop", f"ip saddr {second} ip daddr {first} drop"]
        )
    time.sleep(45)
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    cluster.set_rules([])
    time.sleep(15)
    stall = probe.get_longest_stall()
    print(f"expected a stall of at most 10 s, got {stall:.1f} s and the error {probe.error}")
    return int(stall > 10 or probe.error is not None)


run_isolated(main)
