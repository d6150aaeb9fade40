#!/usr/bin/python3
"""B3, A1: one isolated server evicts all others if etcd is slow for a few seconds, and I/O never
resumes.

One of three servers loses the storage networks and keeps the control network, while etcd pauses for
4 s. A server without a majority acts alone after 2 s, so it may commit first and become the only
full copy of its groups. The others rejoin and evict it, but cannot merge. It is then needed,
rejoins without reaching anyone, and evicts them again. The script repeats the fault, at most 12
times, until the isolated server wins.

--control leaves out the pause of etcd.
"""

import signal
import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until

ATTEMPT_COUNT = 12


def main(directory):
    cluster = Cluster(directory, range(3), etcd_count=3)
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri)
    paused_members = [] if "--control" in sys.argv else cluster.etcd_members[:2]
    for attempt in range(ATTEMPT_COUNT):
        time.sleep(1)
        isolated = cluster.servers[attempt % len(cluster.servers)]
        line_count = len(cluster.list_log_lines("this server is"))
        for name in paused_members:
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.set_rules(cluster.create_isolation_rules([isolated]))
        time.sleep(4)
        for name in paused_members:
            cluster.signal_node(name, signal.SIGCONT)
        time.sleep(2)
        wait_until(lambda: probe.get_current_wait() < 1, 54)
        print(
            f"attempt {attempt}: isolated {isolated}, longest stall"
            f" {probe.get_longest_stall():.1f} s"
        )
        if probe.get_longest_stall() > 14:
            print("\n".join(cluster.list_log_lines("this server is")[line_count:]))
            break
        cluster.set_rules([])
        cluster.run_cli("wait", "--timeout", "60")
    stall = probe.get_longest_stall()
    print(
        f"expected a stall of at most 10 s plus etcd's pause of 4 s, got {stall:.1f} s"
        + (" and still waiting" if probe.get_current_wait() > 10 else "")
    )
    return int(stall > 14)


run_isolated(main)
