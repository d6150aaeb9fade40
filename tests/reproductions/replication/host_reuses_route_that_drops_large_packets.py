#!/usr/bin/python3
"""B3, A5: a host keeps returning to routes that drop large packets, although an intact route
exists.

By default, the host's two storage ports drop packets above 1,500 bytes towards the host. Both
coordinators work. A failed path is tested only with a large write, whose reply is small, so it
passes and is used again at once.

With --one-server, large packets are dropped in both directions between server-0 and all nodes but
the other servers, which could forward. Routes through coordinators get no test write, so the host
alternates between them.

--control drops packets of every size on the same links.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until


def main(directory):
    cluster = Cluster(directory, range(4))
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    action = "drop" if "--control" in sys.argv else "meta length gt 1500 drop"
    if "--one-server" in sys.argv:
        victim, servers = cluster.format_addresses(["server-0"]), cluster.format_addresses(
            cluster.servers
        )
        rules = [
            f"ip daddr {victim} ip saddr != {servers} {action}",
            f"ip saddr {victim} ip daddr != {servers} {action}",
        ]
        probe = LatencyProbe(uri, write_share=1)
    else:
        rules = [f"ip daddr {cluster.format_addresses(['host-0'])} {action}"]
        probe = LatencyProbe(uri, write_share=0)
    time.sleep(5)
    cluster.set_rules(rules)
    first_count, start = probe.completed_count, time.monotonic()
    wait_until(lambda: probe.get_longest_stall() > 30, 90)
    print(
        f"{probe.completed_count - first_count} requests completed in"
        f" {time.monotonic() - start:.0f} s"
    )
    stall = probe.get_longest_stall()
    print(f"expected a stall of at most 10 s, got {stall:.1f} s")
    return int(stall > 10)


run_isolated(main)
