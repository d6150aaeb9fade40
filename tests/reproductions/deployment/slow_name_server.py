#!/usr/bin/python3
"""With the first of two name servers silent, a crashed server does not rejoin, and writes stall for
6 to 18 s (A10, A1, B3).

The etcd members have host names, as in docs/deployment.md. The first name server and one etcd
member fail. Each lookup then succeeds after glibc's 5 s, but the etcd client gives up after at most
4 s and discards the answer, so the servers that used that member stay without a connection to the
healthy quorum.
--control has the first name server answer. The script runs in its own network and mount
namespaces."""

import re
import signal
import socket
import subprocess
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until
from mock_name_servers import FIRST_NAME_SERVER, silent_addresses, start_name_servers


def list_connected_members(pool, name):
    """Returns the etcd members to which the node has a connection, the busiest first."""
    text = subprocess.run(["ss", "-tnpiOH"], capture_output=True, text=True).stdout
    pattern = rf":90(\d)0 +users:.*pid={pool.processes[name].pid},.*bytes_sent:(\d+)"
    return [
        f"etcd-{index}" for index, _ in sorted(re.findall(pattern, text), key=lambda m: -int(m[1]))
    ]


def run_scenario(pool, is_control):
    start_name_servers(pool)
    for index, keys in enumerate(pool.sections["etcd"].values()):
        keys.update(
            address=f"control{index}.test:90{index}0",
            peer_address=f"control{index}.test:90{index}1",
        )
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    time.sleep(3)

    # Each server chooses its member at random. Restart one until two have chosen the same.
    for _ in range(6):
        members = {
            name: list_connected_members(pool, name)[0] for name in pool.list_names("servers")
        }
        if len(set(members.values())) < 3:
            break
        pool.restart_node(list(members)[_ % 3])
        pool.wait_until_ready()
        time.sleep(3)
    else:
        raise SetupError("no two servers use the same etcd member")
    failed_member = max(members.values(), key=list(members.values()).count)
    crashed_server = min(members, key=lambda name: members[name] == failed_member)
    log_message(f"members in use: {members}; {failed_member} and the first name server fail")
    if not is_control:
        silent_addresses.add(FIRST_NAME_SERVER)
    # libcurl keeps an answer for 60 s.
    time.sleep(62)
    pool.stop_node(failed_member, signal.SIGKILL)
    start_time = time.monotonic()
    socket.getaddrinfo("control0.test", 1)
    log_message(f"a lookup succeeds after {time.monotonic() - start_time:.1f} s")
    time.sleep(20)
    index = next(index for index in range(3) if f"etcd-{index}" != failed_member)
    if not wait_until(lambda: pool.has_quorum(f"127.0.0.1:90{index}0"), 20):
        raise SetupError("the two other etcd members have no quorum")
    log_message(f"etcd has a quorum; longest stall so far {workload.take_longest_stall():.1f} s")
    pool.stop_node(crashed_server, signal.SIGKILL)
    pool.start_node(crashed_server)
    time.sleep(45)
    stall = workload.take_longest_stall()
    has_rejoined = (
        "this server is up" in pool.read_log(crashed_server).rpartition("started as server")[2]
    )
    return (
        stall > 10 or not has_rejoined,
        (
            f"expected a stall under 10 s and the return of {crashed_server} within 45 s of its"
            f" crash and restart, got {stall:.1f} s and rejoined={has_rejoined}"
        ),
    )


run_script(run_scenario, etcd=3, server_size="64M")
