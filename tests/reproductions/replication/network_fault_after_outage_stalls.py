#!/usr/bin/python3
"""B3, A1, A7: I/O waits for one faulty server of three after an outage of another one.

In each --case, server-0 and server-2 run, reach each other and the host, and hold every write.

partition  server-1 is cut off from the other servers before a pause of server-2 ends. It stays the
           only member of its groups, so their writes wait.
delay      server-1 drops large packets during server-2's rejoin delay after five evictions.
           It is not evicted until that delay has ended.

--control starts the fault of server-1 after server-2 has rejoined.
"""

import json
import signal
import sys
import time

from local_pool import get_option
from namespace_cluster import Cluster, LatencyProbe, SetupError, fill_disk, run_isolated, wait_until

FAULT_SECONDS = 25
STALL_BOUND_SECONDS = 10


def wait_for_servers(cluster, up_count):
    if not wait_until(lambda: cluster.get_status()["servers_up"] == up_count, 90):
        raise SetupError(f"servers_up is not {up_count} after 90 s")


def is_up(cluster, name):
    return json.loads(cluster.run_cli("server", "show", name, "--json"))["state"] == "up"


def create_rules(cluster, case):
    faulty = cluster.format_addresses(["server-1"])
    if case == "delay":
        return [f"ip {field} {faulty} meta length gt 1500 drop" for field in ("saddr", "daddr")]
    peers = cluster.format_addresses(["server-0", "server-2"])
    return [f"ip saddr {faulty} ip daddr {peers} drop", f"ip saddr {peers} ip daddr {faulty} drop"]


def main(directory):
    case, is_control = get_option("--case", "partition"), "--control" in sys.argv
    cluster = Cluster(directory, [0, 1, 2], server_iops=700, pool_settings="group_count = 12")
    fill_disk(cluster.create_disk("data", "96M", "host-0"))
    uri = cluster.create_disk("disk", "4M", "host-0")
    fill_disk(uri)
    rules = create_rules(cluster, case)
    for _ in range(5 if case == "delay" else 1):
        wait_for_servers(cluster, 3)
        cluster.signal_node("server-2", signal.SIGSTOP)
        wait_for_servers(cluster, 2)
        if case != "delay" and not is_control:
            cluster.set_rules(rules)
            time.sleep(6)
        cluster.signal_node("server-2", signal.SIGCONT)
    if is_control:
        wait_for_servers(cluster, 3)
    # server-1 may be evicted in the map that admits server-2.
    elif case != "delay" and not wait_until(lambda: is_up(cluster, "server-2"), 90):
        raise SetupError("server-2 is not up after 90 s")
    cluster.set_rules(rules)
    probe = LatencyProbe(uri, interval=0.03)
    time.sleep(FAULT_SECONDS)
    stall = probe.get_longest_stall()
    print(*cluster.list_log_lines("in map epoch")[-8:], sep="\n")
    print(cluster.run_cli("server", "list"), cluster.get_status()["problems"])
    print(f"expected a stall of at most {STALL_BOUND_SECONDS} s, got {stall:.1f} s")
    return int(stall > STALL_BOUND_SECONDS or probe.error is not None)


run_isolated(main)
