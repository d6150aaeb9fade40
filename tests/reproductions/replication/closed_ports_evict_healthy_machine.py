#!/usr/bin/python3
"""B3, A1: if one of two machines accepts no connections, the healthy one evicts itself.

Each machine has two servers. A firewall drops the packets to the first machine's server ports, so
its servers still reach the others and etcd, but no host or peer reaches them.

--racks has two failure domains of two machines instead. --control adds a healthy machine.
With --outgoing, the second machine has one server, and only its packets are dropped: it cannot open
connections, but hosts and peers reach it.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until

FAULT_SECONDS = 40
STALL_BOUND_SECONDS = 10


def main(directory):
    machines, domains = ([0, 1, 2, 3], "aabbc") if "--racks" in sys.argv else ([0, 0, 1, 1], None)
    if "--outgoing" in sys.argv:
        machines = [0, 0, 1]
    cluster = Cluster(directory, machines + ([4] if "--control" in sys.argv else []), domains)
    uri = cluster.create_disk("disk", "16M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    time.sleep(3)
    addresses = cluster.format_addresses(cluster.servers[:2])
    rule = f"ip daddr {addresses} tcp dport 7500-7501 drop"
    if "--outgoing" in sys.argv:
        rule = f"ip saddr {cluster.format_addresses(['server-2'])} {rule}"
    cluster.set_rules([rule])
    time.sleep(FAULT_SECONDS)
    print(cluster.run_cli("server", "list"))
    cluster.set_rules([])
    wait_until(lambda: probe.get_current_wait() < 1, 20)
    print(*cluster.list_log_lines("evict")[:12], sep="\n")
    stall = probe.get_longest_stall()
    print(f"expected a stall of at most {STALL_BOUND_SECONDS} s, got {stall:.1f} s")
    if "--outgoing" in sys.argv and cluster.list_log_lines("does not answer server-2"):
        print("expected that server-2 evicts no healthy server")
        return 1
    return int(stall > STALL_BOUND_SECONDS or probe.error is not None)


run_isolated(main)
