#!/usr/bin/python3
"""The agent does not notice the close of a connection under backpressure, and runs its writes
later.

During a migration, with the manager down, a client queues 1,030 writes on the standby host and
closes its socket. The owner's client then overwrites the same block. When the manager returns, the
standby takes the disk and applies the writes of the closed connection over the acknowledged data.
--control queues 1,000 writes, which is below the limit of 1,024 requests per connection.
"""

import time

from agent_pool import WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        owner_path = cluster.attach_disk("vm", "host-0")
        dead_client = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        cluster.control("kill", "manager-0")
        for index in range(1000 if arguments.control else 1030):
            dead_client.send_request(WRITE, index * 512, 512, b"A" * 512)
        time.sleep(0.5)
        dead_client.close()
        time.sleep(5)
        client = NbdClient(owner_path)
        client.write_data(0, b"B" * 4096)
        cluster.control("start", "manager-0")
        cluster.run("wait")
        time.sleep(5)
        value = chr(client.read_data(0, 4096)[0])
    return (
        value != "B",
        (
            f"expected the only client to read its acknowledged write B; got {value} (A: a write of"
            " the connection that closed 5 s before B)"
        ),
    )


run_main(run_test, __doc__)
