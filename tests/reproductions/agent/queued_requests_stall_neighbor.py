#!/usr/bin/python3
"""The queued requests of one limited disk occupy the agent, and its other disks stall (B5, B7).

--variant open: 31 connections each queue 1,024 reads of 512 B, which the documented bounds allow.
--variant closed: each connection also sends a disconnect and closes, for 20 s.
--control: one connection.
"""

import re
import struct
import threading
import time
from pathlib import Path

from agent_pool import DISCONNECT, READ, Cluster, NbdClient, run_main

RESERVATION, DURATION_SECONDS = 200, 20


def add_arguments(parser):
    parser.add_argument("--variant", choices=["open", "closed"], default="open")


def encode_request(command, cookie, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, cookie * length, length)


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        cluster.run("disk", "create", "tenant", "--size=1G", "--limit=100")
        cluster.run("disk", "create", "payments", "--size=1G", f"--reservation={RESERVATION}")
        tenant_path = cluster.attach_disk("tenant", "host-0")
        neighbor = NbdClient(cluster.attach_disk("payments", "host-0"))
        neighbor.read_data(0, 4096)
        completion_times = [time.monotonic()]
        end_time = time.monotonic() + DURATION_SECONDS

        def run_neighbor():
            for _ in range(16):
                neighbor.send_request(READ, 0, 4096)
            while time.monotonic() < end_time:
                neighbor.receive_reply()
                completion_times.append(time.monotonic())
                neighbor.send_request(READ, 0, 4096)

        thread = threading.Thread(target=run_neighbor)
        thread.start()
        requests = b"".join(encode_request(READ, cookie, 512) for cookie in range(1023))
        clients = []
        if arguments.control or arguments.variant == "open":
            clients = [NbdClient(tenant_path) for _ in range(1 if arguments.control else 31)]
            for client in clients:
                client.socket.sendall(requests)
        else:
            while time.monotonic() < end_time:
                try:
                    clients.append(client := NbdClient(tenant_path))
                    client.socket.sendall(requests + encode_request(DISCONNECT, 0, 0))
                    time.sleep(0.02)
                    client.close()
                except OSError:
                    time.sleep(0.02)
        thread.join()
        status = Path(f"/proc/{cluster.list_nodes()['host-0']['pid']}/status").read_text()
    counts = [0] * DURATION_SECONDS
    for completion_time in completion_times:
        counts[min(int(completion_time - completion_times[0]), DURATION_SECONDS - 1)] += 1
    print(f"{len(clients)} connections; reads per second: {counts}")
    print(re.search(r"VmRSS.*", status)[0])
    worst_count = min(sum(counts[start : start + 5]) for start in range(DURATION_SECONDS - 4))
    gap = max(b - a for a, b in zip(completion_times, completion_times[1:]))
    return worst_count < 5 * RESERVATION, (
        f"expected {5 * RESERVATION} reads of the other disk in every 5 s, got {worst_count}; "
        f"longest gap {gap:.1f} s"
    )


run_main(run_test, __doc__, add_arguments)
