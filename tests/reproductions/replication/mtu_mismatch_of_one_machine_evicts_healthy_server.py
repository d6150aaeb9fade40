#!/usr/bin/python3
"""B3, A11: with two storage machines, an MTU mismatch of one of them stalls I/O.

Two machines run two servers each. The switch ports of the first machine start to drop packets above
1,500 bytes. Servers probe only the other machine, so all four report the problem, and either none
or a healthy one is evicted. The hosts reach the second machine, which has a copy of every group,
without any loss.

--control adds a third machine.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated


def main(directory):
    cluster = Cluster(directory, [0, 0, 1, 1, 2, 2] if "--control" in sys.argv else [0, 0, 1, 1])
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    time.sleep(3)
    addresses = cluster.format_addresses(["server-0"])
    cluster.set_rules(
        [f"ip {field} {addresses} meta length gt 1500 drop" for field in ("saddr", "daddr")]
    )
    time.sleep(45)
    print("\n".join(cluster.list_log_lines("proposing to evict")))
    print(cluster.run_cli("server", "list"))
    stall = probe.get_longest_stall()
    print(
        f"expected a stall of at most 10 s, got {stall:.1f} s"
        + (" and still waiting" if probe.get_current_wait() > 10 else "")
    )
    return int(stall > 10)


run_isolated(main)
