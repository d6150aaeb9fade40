#!/usr/bin/python3
"""During a live migration, one write is applied twice and replaces a later acknowledged write.

The source sends write A once. It reaches the servers, but the source cannot reply within the 3 s of
a handover. The destination reads A, writes B and reads B. The source's agent then runs A again.

--fault pause: the source's agent is paused for 6 s while its replies are on the way.
--control: the same requests without the pause.
"""

import os
import signal
import time

from agent_pool import WRITE, Cluster, NbdClient, run_main


def add_arguments(parser):
    parser.add_argument("--limit", type=int, default=2000)


def run_test(arguments):
    with Cluster(write_latency_us=20000) as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G", "--limit", arguments.limit)
        source = NbdClient(cluster.attach_disk("vm", "host-0"))
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        agent_pid = cluster.list_nodes()["host-0"]["pid"]
        source.write_data(0, b"o" * 4096)
        time.sleep(1)
        source.send_request(WRITE, 0, 4096, b"A" * 4096)
        time.sleep(0.008)
        if not arguments.control:
            os.kill(agent_pid, signal.SIGSTOP)
        values = [destination.read_data(0, 4096)]
        destination.write_data(0, b"B" * 4096)
        values.append(destination.read_data(0, 4096))
        os.kill(agent_pid, signal.SIGCONT)
        error = source.receive_reply()[1]
        values.append(destination.read_data(0, 4096))
    history = "".join(chr(value[0]) for value in values)
    return (
        history == "ABA",
        (
            "expected the reads A, B, B around the acknowledged write of B; got"
            f" {', '.join(history)} (errno of the single write of A: {error})"
        ),
    )


run_main(run_test, __doc__, add_arguments)
