#!/usr/bin/python3
"""B3, A5: with an MTU mismatch on a host's storage ports, its disks stall although both
coordinators work.

The ports start to drop packets above 1,500 bytes. A 4 KiB write then blocks its connection towards
the server, and every ping behind it. The server's unsolicited notices still arrive, and the host
takes any frame as the answer to its ping. The request stays on the dead connection until the server
closes it as silent, after 20 to 40 s. The script repeats the fault at most 4 times.

--control drops packets of every size on the same ports. --one-network affects only the port of
network 1.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, fill_disk, run_isolated, wait_until

ATTEMPT_COUNT = 4


def main(directory):
    cluster = Cluster(directory, range(4))
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri, write_share=1)
    addresses = cluster.format_addresses(
        ["host-0"], (1,) if "--one-network" in sys.argv else (1, 2)
    )
    action = "drop" if "--control" in sys.argv else "meta length gt 1500 drop"
    for attempt in range(ATTEMPT_COUNT):
        time.sleep(10)
        cluster.set_rules([f"ip {field} {addresses} {action}" for field in ("saddr", "daddr")])
        time.sleep(15)
        wait_until(lambda: probe.get_current_wait() < 1, 40)
        print(f"attempt {attempt}: longest stall {probe.get_longest_stall():.1f} s")
        if probe.get_longest_stall() > 10:
            break
        cluster.set_rules([])
    stall = probe.get_longest_stall()
    print(f"expected a stall of at most 10 s, got {stall:.1f} s")
    return int(stall > 10)


run_isolated(main)
