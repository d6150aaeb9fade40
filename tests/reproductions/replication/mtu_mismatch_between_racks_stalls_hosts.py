#!/usr/bin/python3
"""B3, A11: if the link between two racks drops large packets, the wrong servers are evicted.

Each rack has two servers, a copy of every group, and one host. The coordinators are in rack B, and
the control network works. The storage networks drop packets above 1,500 bytes between the racks.
Rack B can serve both hosts, as it does with --control, which drops every packet.

--failed-hosts has three hosts in rack B and none in rack A. Two of them lose power 5 s before the
fault. With --control, they keep running instead.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, SetupError, fill_disk, run_isolated

FAULT_SECONDS = 20
STALL_BOUND_SECONDS = 10


def main(directory):
    is_control, has_failed_hosts = "--control" in sys.argv, "--failed-hosts" in sys.argv
    host_count = 3 if has_failed_hosts else 2
    cluster = Cluster(directory, range(4), "aabb", host_count)
    probes = {}
    for host in cluster.hosts[:1] if has_failed_hosts else cluster.hosts:
        uri = cluster.create_disk(f"disk-of-{host}", "8M", host)
        fill_disk(uri)
        probes[host] = LatencyProbe(uri)
    time.sleep(3)
    rules = []
    if has_failed_hosts and not is_control:
        rules = cluster.create_isolation_rules(cluster.hosts[1:], networks=(0, 1, 2))
        cluster.set_rules(rules)
        for host in cluster.hosts[1:]:
            cluster.kill_node(host)
        time.sleep(5)

    rack_a = cluster.servers[:2] + ([] if has_failed_hosts else ["host-1"])
    action = "drop" if is_control and not has_failed_hosts else "meta length > 1500 drop"
    rules += [rule.removesuffix("drop") + action for rule in cluster.create_isolation_rules(rack_a)]
    cluster.set_rules(rules)
    time.sleep(FAULT_SECONDS)

    if errors := [probe.error for probe in probes.values() if probe.error]:
        raise SetupError(f"requests failed: {errors}")
    stalls = {host: round(probe.get_longest_stall(), 1) for host, probe in probes.items()}
    print(*cluster.list_log_lines("proposing to evict")[:12], sep="\n")
    print(cluster.run_cli("server", "list"))
    print(f"expected stalls of at most {STALL_BOUND_SECONDS} s, got {stalls}")
    return int(max(stalls.values()) > STALL_BOUND_SECONDS)


run_isolated(main)
