#!/usr/bin/python3
"""B3, A1: a rack that is cut off from the storage networks evicts the rack that the hosts can
reach.

Four servers on four machines form two failure domains, so each group has one copy in each rack. One
rack loses its uplinks to the storage networks and keeps the control network, and thus etcd. Both
halves count as a quorum. If the isolated half commits first, the reachable half is marked down and
never rejoins, and all I/O waits until the partition ends. The script isolates each rack in turn.

--control also cuts the isolated rack's control network. --two-machines uses two machines with two
servers each and no failure domains.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until

ATTEMPT_COUNT = 6


def main(directory):
    if "--two-machines" in sys.argv:
        cluster = Cluster(directory, [0, 0, 1, 1])
    else:
        cluster = Cluster(directory, [0, 1, 2, 3], ["rack-a", "rack-a", "rack-b", "rack-b"])
    uri = cluster.create_disk("disk", "32M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    networks = (0, 1, 2) if "--control" in sys.argv else (1, 2)
    for attempt in range(ATTEMPT_COUNT):
        time.sleep(2)
        isolated = cluster.servers[:2] if attempt % 2 else cluster.servers[2:]
        cluster.set_rules(cluster.create_isolation_rules(isolated, networks))
        time.sleep(6)
        wait_until(lambda: probe.get_current_wait() < 1, 34)
        print(
            f"attempt {attempt}: isolated {isolated}, longest stall"
            f" {probe.get_longest_stall():.1f} s"
        )
        if probe.get_longest_stall() > 10:
            print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
            break
        cluster.set_rules([])
        cluster.run_cli("wait", "--timeout", "60")
    stall = probe.get_longest_stall()
    print(
        f"expected a stall of at most 10 s, got {stall:.1f} s"
        + (" and still waiting" if probe.get_current_wait() > 10 else "")
    )
    return int(stall > 10)


run_isolated(main)
