#!/usr/bin/python3
"""D9, B3: when a server returns, the pool drops the wrong substitute and keeps both copies in one
rack.

Six servers in three racks, as in docs/deployment.md. server-0 fails for good and the pool rebuilds.
server-2 is then down until the pool has rebuilt again, and returns. Groups with three complete
copies drop their first substitute, whatever its failure domain, so some keep server-2 and its rack
neighbor server-3. Status counts no degraded or colocated group. The loss of that one rack then
stops I/O.

--control leaves out the outage of server-2. --machines uses three machines with two servers each
and no failure domains.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, SetupError, fill_disk, run_isolated, wait_until


def get_group_counts(cluster):
    return {
        key: value
        for key, value in cluster.get_status().items()
        if "groups" in key or "survives" in key
    }


def wait_for_rebuild(cluster):
    time.sleep(6)
    keys = ("degraded_groups", "moving_groups")
    if not wait_until(lambda: not any(map(get_group_counts(cluster).__getitem__, keys)), 60):
        raise SetupError(f"the rebuild has not ended after 60 s: {get_group_counts(cluster)}")


def main(directory):
    if "--machines" in sys.argv:
        cluster = Cluster(directory, [0, 0, 1, 1, 2, 2])
    else:
        cluster = Cluster(directory, range(6), [f"rack-{rack}" for rack in "aabbcc"])
    uri = cluster.create_disk("disk", "30M", "host-0")
    fill_disk(uri)
    cluster.kill_node("server-0")
    wait_for_rebuild(cluster)
    if "--control" not in sys.argv:
        cluster.kill_node("server-2")
        wait_for_rebuild(cluster)
        cluster.start_node("server-2")
        wait_for_rebuild(cluster)
    time.sleep(35)  # Former members drop their data after 30 s.
    print(
        "before the loss of server-2 and server-3:"
        f" {get_group_counts(cluster)}\n{cluster.run_cli('status')}"
    )
    probe = LatencyProbe(uri, write_share=0, interval=0.001)
    cluster.kill_node("server-2")
    cluster.kill_node("server-3")
    time.sleep(20)
    unavailable_count = get_group_counts(cluster)["unavailable_groups"]
    stall = probe.get_longest_stall()
    for name in ("server-2", "server-3"):
        try:
            cluster.run_cli("server", "abandon", name)
        except SetupError as error:
            print(str(error).split("flowdisk ", 1)[-1])
    print(
        "expected 0 unavailable groups and a stall of at most 10 s after the loss of one rack or"
        f" machine, got {unavailable_count} groups and {stall:.1f} s"
    )
    return int(unavailable_count > 0 or stall > 10)


run_isolated(main)
