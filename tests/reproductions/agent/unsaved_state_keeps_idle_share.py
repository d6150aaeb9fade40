#!/usr/bin/python3
"""While its agent cannot save its state, a disk that was idle keeps its idle share (A14, L8, B3).

Two disks share an aggregated limit. One pauses for 3 s, and then reads 2 MiB.
--control leaves the state file writable.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from agent_pool import Cluster, NbdClient, run_main

LIMIT = 600


def read_until(client, stop_event):
    while not stop_event.is_set():
        client.read_data(0, 65536)


def run_test(arguments):
    with ThreadPoolExecutor() as executor, Cluster() as cluster:
        cluster.run("policy", "create", "tenant", f"--limit={LIMIT}", "--type=aggregated")
        clients = []
        for name, host in [("payments", "host-0"), ("neighbor", "host-1")]:
            cluster.run("disk", "create", name, "--size=64M", "--policy=tenant")
            clients.append(NbdClient(cluster.attach_disk(name, host)))
        stop_events = [threading.Event() for _ in clients]
        for client, stop_event in zip(clients, stop_events, strict=True):
            executor.submit(read_until, client, stop_event)
        time.sleep(4)
        if not arguments.control:
            (cluster.directory / "state/host-0/host.state.new").mkdir()
        stop_events[0].set()
        time.sleep(3)
        start_time = time.monotonic()
        clients[0].read_data(0, 2 << 20)
        seconds = time.monotonic() - start_time
        print(cluster.run("flow", "list").stdout)
        stop_events[1].set()
    return seconds > 10, f"expected a read within 10 s, got {seconds:.1f} s"


run_main(run_test, __doc__)
