#!/usr/bin/python3
"""A lowered aggregated limit does not apply in a pool with an agent of 0.3.0 (B4).

host-0 has a newer agent and reaches no manager. host-1 has an agent of 0.3.0, and gets the lower
limit, which it cannot sign. The ledger prefers the older, signed rates of host-0 for both hosts.
With --control both agents are new.
"""

import os
import sys
import time

import namespace_cluster
import nbd_load

OLD_LIMIT, NEW_LIMIT = 600, 150
CHANGE_SECONDS, SETTLE_SECONDS, RUN_SECONDS = 6, 10, 36


def main(directory):
    cluster = namespace_cluster.Cluster(directory, [0, 1, 2], host_count=2, coordinator_count=1)
    if "--control" not in sys.argv:
        release_directory = f"{os.environ['FLOWDISK_SOURCE']}/build/release-0.3.0"
        cluster.kill_node("host-1")
        cluster.start_node("host-1", ["env", f"PATH={release_directory}:{os.environ['PATH']}"])
        time.sleep(3)
    cluster.run_cli("policy", "create", "gold", "--type=aggregated", f"--limit={OLD_LIMIT}")
    uris = [
        cluster.create_disk(f"disk-{host}", "64M", host, "--policy=gold") for host in cluster.hosts
    ]
    load = nbd_load.Load(
        RUN_SECONDS, [nbd_load.Job(uri, depth=4, span=8 * nbd_load.MIB) for uri in uris]
    )
    load.sleep_until(CHANGE_SECONDS - 2)
    host = cluster.format_addresses(["host-0"], [0])
    manager = cluster.format_addresses(["manager-0"], [0])
    cluster.set_rules(
        [f"ip saddr {host} ip daddr {manager} drop", f"ip saddr {manager} ip daddr {host} drop"]
    )
    load.sleep_until(CHANGE_SECONDS)
    cluster.run_cli("policy", "set", "gold", f"--limit={NEW_LIMIT}")
    start_time = time.monotonic() + SETTLE_SECONDS
    (records,) = load.collect_records()
    total_rate = max(nbd_load.list_window_rates(records, start_time, load.end_time))
    connected_rate = max(nbd_load.list_window_rates(records[1:], start_time, load.end_time))
    print(
        f"expected at most {NEW_LIMIT} IOPS from {SETTLE_SECONDS} s after the change, got "
        f"{total_rate:.0f}, and {connected_rate:.0f} on host-1 alone"
    )
    return int(total_rate > NEW_LIMIT)


if __name__ == "__main__":
    namespace_cluster.run_isolated(main)
