#!/usr/bin/python3
"""With the first of two name servers silent, a restarted agent connects to no node that has a host
name (B3).

Each lookup succeeds after glibc's 5 s, but the agent drops the attempt and its answer after 3 or 4
s.
--control has the first name server answer. The script runs in its own network and mount
namespaces."""

import socket
import time

from deployed_cluster import log_message, run_script
from mock_name_servers import FIRST_NAME_SERVER, silent_addresses, start_name_servers


def run_scenario(pool, is_control):
    start_name_servers(pool)
    for index, keys in enumerate(pool.sections["servers"].values()):
        keys["address"] = f"store{index}.test:903{index}"
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    if not is_control:
        silent_addresses.add(FIRST_NAME_SERVER)
    start_time = time.monotonic()
    socket.getaddrinfo("store0.test", 1)
    log_message(f"a lookup succeeds after {time.monotonic() - start_time:.1f} s")
    pool.restart_node("host-0")
    time.sleep(40)
    stall = workload.take_longest_stall()
    return (
        stall > 10,
        f"expected a stall under 10 s after the agent's restart, got {stall:.1f} s in 40 s",
    )


run_script(run_scenario, server_size="64M")
