#!/usr/bin/python3
"""B3, A5: a redirected host stalls for over 10 s, because each relay picks a storage network at
random.

Storage network 1 is down for everyone, and one of two coordinators is powered off. Then the hosts
lose their link to network 2. The other coordinator reaches every server over network 2, but each
attempt names a random path, and the forwarder never tries the other one.

--control leaves network 1 up for the coordinators and servers. --all-coordinators keeps both
coordinators.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, run_isolated, wait_until

ATTEMPT_COUNT = 8


def main(directory):
    cluster = Cluster(directory, range(6), host_count=8)
    probes = [
        LatencyProbe(cluster.create_disk(f"disk-{host}", "30M", host), interval=0.05)
        for host in cluster.hosts
    ]
    rules = (
        []
        if "--all-coordinators" in sys.argv
        else cluster.create_isolation_rules(["coordinator-1"], (0, 1, 2))
    )
    if "--control" not in sys.argv:
        rules.append("ip daddr 10.1.0.0/24 drop")
    longest_stall = 0
    for attempt in range(ATTEMPT_COUNT):
        cluster.set_rules(rules)
        time.sleep(10)
        for probe in probes:
            probe.reset_longest_stall()
        cluster.set_rules(rules + cluster.create_isolation_rules(cluster.hosts))
        time.sleep(12)
        wait_until(lambda: all(probe.get_current_wait() < 1 for probe in probes), 30)
        stalls = sorted(round(probe.get_longest_stall(), 1) for probe in probes)
        print(f"attempt {attempt}: longest stall of each host in seconds: {stalls}")
        longest_stall = max(longest_stall, stalls[-1])
        if longest_stall > 10:
            break
    print(f"expected a stall of at most 10 s, got {longest_stall:.1f} s")
    return int(longest_stall > 10)


run_isolated(main)
