#!/usr/bin/python3
"""`server abandon --accept-data-loss` refuses each of two lost servers because of the other (O23).

server-0 crashes and later returns intact. During its rebuild, server-1 and server-2 lose their
devices. Each holds the last complete copy of some groups, and a partial copy of some of the
other's. Each abandonment demands that the other server be abandoned first, `server remove` is
refused, and neither may join with a blank device. The groups stay unavailable for ever, so that
no disk, not even a new one, can be written in full.

--control leaves out the crash of server-0.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, poll_until, wait_until

MIB = 1 << 20
LOST_SERVERS = ["server-1", "server-2"]
WRITE_TIMEOUT_SECONDS = 15


def wait_for_state(cluster, name, state):
    wait_until(
        lambda: cluster.run_json("server", "show", name)["state"] == state, f"{name} is {state}"
    )


def abandon_servers(cluster, names):
    """Returns the names of the servers whose abandonment was refused."""
    refused_names = []
    for name in names:
        result = cluster.run("server", "abandon", name, "--accept-data-loss", check=False)
        print(f"abandon {name}: status {result.returncode} {result.stderr.strip()}")
        if result.returncode != 0:
            refused_names.append(name)
    return refused_names


def run_test(arguments):
    with Cluster(servers=5) as cluster:
        cluster.run("disk", "create", "db", "--size", "200M")
        client = NbdClient(cluster.attach_disk("db", "host-0"))
        for index in range(200):
            client.write_data(index * MIB, b"A" * MIB)
        servers = cluster.list_names("server", "servers")
        # Stands in for the duration of a rebuild with a realistic amount of data.
        cluster.control("slow", *servers, "--speed", 0.1)
        if not arguments.control:
            cluster.control("kill", "server-0")
            wait_for_state(cluster, "server-0", "down")
        cluster.control("wipe", *LOST_SERVERS)
        for name in LOST_SERVERS:
            wait_for_state(cluster, name, "down")
        if not arguments.control:
            cluster.control("start", "server-0")
        cluster.control("slow", *servers, "--speed", 1)
        wait_for_state(cluster, "server-0", "up")
        time.sleep(5)

        refused_names = abandon_servers(cluster, abandon_servers(cluster, LOST_SERVERS))
        if refused_names:
            cluster.control("start", *refused_names)
            time.sleep(10)
            refused_names = abandon_servers(cluster, refused_names)
        poll_until(lambda: cluster.get_status()["unavailable_groups"] == 0, 10)

        cluster.run("disk", "create", "restored", "--size", "128M")
        client = NbdClient(cluster.attach_disk("restored", "host-1"), WRITE_TIMEOUT_SECONDS)
        expected = "expected both abandonments to succeed and a new disk to be writable"
        try:
            for offset in range(0, 128 * MIB, MIB // 4):
                client.write_data(offset, b"B" * 4096)
        except TimeoutError:
            return (
                True,
                (
                    f"{expected}, got refusals for {refused_names}, "
                    f"{cluster.get_status()['unavailable_groups']} unavailable groups and a write "
                    f"that waited over {WRITE_TIMEOUT_SECONDS} s"
                ),
            )
        return False, f"{expected}, got that"


run_main(run_test, __doc__)
