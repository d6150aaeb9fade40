#!/usr/bin/python3
"""While I/O waits, closed connections use up a disk's 32 slots, and a new client is refused.

The servers are paused. A health check connects, reads one sector, times out and closes, 32 times.
The disk then has no client, but refuses the next connection. --control leaves the servers running.
"""

import time

from agent_pool import READ, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        time.sleep(1)
        if not arguments.control:
            cluster.control("pause", "server-0", "server-1", "server-2")
        for _ in range(32):
            client = NbdClient(path)
            client.send_request(READ, 0, 512)
            time.sleep(0.1)
            client.close()
        time.sleep(1)
        client_count = cluster.run_json("disk", "show", "vm")["exports"][0]["client_count"]
        try:
            NbdClient(path)
            outcome = "a connection"
        except OSError as error:
            outcome = repr(error)
    return (
        outcome != "a connection",
        f"expected a connection to a disk with {client_count} clients; got {outcome}",
    )


run_main(run_test, __doc__)
