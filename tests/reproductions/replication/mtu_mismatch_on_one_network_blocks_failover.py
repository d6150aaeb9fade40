#!/usr/bin/python3
"""B3, A1, A9: with an MTU mismatch on one of the two storage networks, a server failover never
ends.

The machines use jumbo frames. Storage network 1 starts to drop packets above 1,500 bytes, and
network 2 stays intact. Hosts move to network 2. Servers choose their link to a peer by heartbeats
alone, so they keep sending fence and copy requests over network 1. One server then crashes.

--control takes network 1 down completely instead. --disks N sets the number of attached disks (60).
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until


def main(directory):
    disk_count = int(sys.argv[sys.argv.index("--disks") + 1]) if "--disks" in sys.argv else 60
    cluster = Cluster(directory, range(4))
    uris = [cluster.create_disk(f"disk-{index}", "30M", "host-0") for index in range(disk_count)]
    fill_disk(uris[0])
    probe = LatencyProbe(uris[0])
    condition = "" if "--control" in sys.argv else "meta length gt 1500"
    cluster.set_rules([f"ip daddr 10.1.0.0/24 {condition} drop"])
    time.sleep(10)
    status = cluster.get_status()
    print(
        f"before the crash: longest stall {probe.get_longest_stall():.1f} s, health"
        f" {status['health']}, problems {status['problems']}"
    )
    cluster.kill_node("server-3")
    time.sleep(5)
    wait_until(
        lambda: cluster.get_status()["degraded_groups"] == 0 and probe.get_current_wait() < 1, 55, 1
    )
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    stall, degraded_count = probe.get_longest_stall(), cluster.get_status()["degraded_groups"]
    print(
        "expected a stall of at most 10 s and a rebuild of 15 MiB within 60 s, got"
        f" {stall:.1f} s{' and still waiting' if probe.get_current_wait() > 10 else ''}, and"
        f" {degraded_count} degraded groups"
    )
    return int(stall > 10 or degraded_count > 0)


run_isolated(main)
