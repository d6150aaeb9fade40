#!/usr/bin/python3
"""B3, A7: if three machines crash in turn, I/O waits for the last one.

Each machine has two servers. The second machine crashes while the first one runs again, but is in
its rejoin delay. For some milliseconds, groups then have both members on the third machine. When
that one crashes before the rebuild has ended, no merge can cover that group epoch.

--control lets the first machine rejoin before the second one crashes.
"""

import sys
import time

from namespace_cluster import Cluster, LatencyProbe, SetupError, fill_disk, run_isolated, wait_until

FAULT_SECONDS = 20
STALL_BOUND_SECONDS = 10


def wait_for_servers(cluster, up_count):
    if not wait_until(lambda: cluster.get_status()["servers_up"] == up_count, 60):
        raise SetupError(f"servers_up is not {up_count} after 60 s")


def kill_servers(cluster, names):
    for name in names:
        cluster.processes[name].kill()
    for name in names:
        cluster.processes[name].wait()


def start_servers(cluster, names):
    """Returns at the start of their rejoin delay."""
    line_count = len(cluster.list_log_lines("rejoin delay")) + len(names)
    for name in names:
        cluster.start_node(name)
    if not wait_until(lambda: len(cluster.list_log_lines("rejoin delay")) >= line_count, 30, 0.05):
        raise SetupError(f"{names} have logged no rejoin delay after 30 s")


def main(directory):
    cluster = Cluster(
        directory, [0, 0, 1, 1, 2, 2], server_iops=400, pool_settings="group_count = 30"
    )
    first, second, third = cluster.servers[:2], cluster.servers[2:4], cluster.servers[4:]
    uri = cluster.create_disk("disk", "160M", "host-0")
    fill_disk(uri)
    probe = LatencyProbe(uri, write_share=0, interval=0.03)
    kill_servers(cluster, first)
    wait_for_servers(cluster, 4)
    start_servers(cluster, first)
    if "--control" in sys.argv:
        wait_for_servers(cluster, 6)
    kill_servers(cluster, second)
    time.sleep(3)
    start_servers(cluster, second)
    print("before the third crash:", cluster.run_cli("server", "list"), sep="\n")
    kill_servers(cluster, third)
    time.sleep(FAULT_SECONDS)
    stall = probe.get_longest_stall()
    print(*cluster.list_log_lines("in map epoch")[-8:], sep="\n")
    print(cluster.run_cli("server", "list"), cluster.get_status()["problems"])
    print(f"expected a stall of at most {STALL_BOUND_SECONDS} s, got {stall:.1f} s")
    return int(stall > STALL_BOUND_SECONDS or probe.error is not None)


run_isolated(main)
