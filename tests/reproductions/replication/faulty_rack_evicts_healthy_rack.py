#!/usr/bin/python3
"""B3, A1, A11: a fault of one rack's uplink gets the healthy rack evicted.

Four servers on four machines form two failure domains, so each group has one copy in each rack. The
hosts reach one rack normally. If that rack is marked down, all I/O waits until the fault ends. The
script applies the fault to each rack in turn.

The uplink drops packets above 1,500 bytes. With --reset, a firewall there answers every TCP segment
with a reset. With --control, it drops every packet. --large has four servers in each rack.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until

TIMEOUT_SECONDS = 150


def main(directory):
    action = "meta length > 1500 drop"
    if "--reset" in sys.argv:
        action = "meta l4proto tcp reject with tcp reset"
    if "--control" in sys.argv:
        action = "drop"
    rack_size = 4 if "--large" in sys.argv else 2
    domains = ["rack-a"] * rack_size + ["rack-b"] * rack_size
    cluster = Cluster(directory, range(2 * rack_size), domains)
    uri = cluster.create_disk("disk", "32M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    racks = [cluster.servers[:rack_size], cluster.servers[rack_size:]]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        cluster.set_rules([])
        cluster.run_cli("wait", "--timeout", "90")
        time.sleep(2)
        rules = cluster.create_isolation_rules(racks[0])
        cluster.set_rules([rule.removesuffix("drop") + action for rule in rules])
        time.sleep(9)
        wait_until(lambda: probe.get_current_wait() < 1, 21)
        print(f"fault on {racks[0]}: longest stall {probe.get_longest_stall():.1f} s")
        if probe.get_longest_stall() > 10:
            print("\n".join(cluster.list_log_lines("proposing to evict")[-4:]))
            print(cluster.run_cli("server", "list"))
            break
        racks.reverse()
    stall = probe.get_longest_stall()
    print(
        f"expected a stall of at most 10 s, got {stall:.1f} s"
        + (" and still waiting" if probe.get_current_wait() > 10 else "")
    )
    return int(stall > 10)


run_isolated(main)
