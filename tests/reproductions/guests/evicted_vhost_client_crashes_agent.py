#!/usr/bin/python3
"""A vhost-user client that omits SET_FEATURES can crash the host agent: a use after free (X14).

Such a client may start a queue, but still counts as negotiating. The ninth connection evicts and
destroys it while the pipeline holds its requests, whose replies then call into the freed object.
--control sends SET_FEATURES first.
"""

import contextlib
import struct
import time

from guest_harness import KIB, log_message, run_scenario
from vhost_front_end import SET_FEATURES, FrontEnd


def get_agent(cluster):
    nodes = cluster.get_json("cluster", "ps", "--dir", cluster.directory)
    return next(node for node in nodes if node["name"] == "host-0")


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M", "--limit=2000")
    path = cluster.attach_disk("host-0")
    agent = get_agent(cluster)
    for attempt in range(1, 6):
        with contextlib.suppress(OSError):
            clients = [FrontEnd(path)]
            if arguments.control:
                clients[0].send_message(SET_FEATURES, struct.pack("<Q", 1 << 32))
            clients[0].start_queue()
            clients += [FrontEnd(path) for _ in range(7)]
            for index in range(16):
                clients[0].submit_read(index * 4096 * KIB, 4096 * KIB)
            time.sleep(0.5)
            log_message(
                f"attempt {attempt}: {clients[0].get_completion_count()} of 16 reads are complete"
            )
            cluster.control_nodes("pause", "server-0")
            time.sleep(0.3)
            clients.append(FrontEnd(path))
            time.sleep(0.05)
        cluster.control_nodes("resume", "server-0")
        time.sleep(2)
        for client in clients:
            client.socket.close()
        if (state := get_agent(cluster)) != agent:
            log_message((cluster.directory / "logs/host-0.log").read_text()[-900:])
            return True, f"expected a running agent, got {state}"
    return False, "expected a running agent, got one after 5 attempts"


run_scenario(run_test)
