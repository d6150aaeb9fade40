#!/usr/bin/python3
"""A nearly idle connection starves another one's request above one window's budget (L3, B3).

At a limit of 100, a backup reads 4 MiB at a time, which costs 5.1 s, and a guest reads 4 KiB once
per second. --control leaves the guest idle.
"""

import threading
import time

from agent_pool import Cluster, NbdClient, run_main

LIMIT, READ_BYTES, READ_COUNT, TIMEOUT_SECONDS = 100, 4 << 20, 3, 40


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        cluster.run("disk", "create", "vm", "--size=1G", f"--limit={LIMIT}")
        path = cluster.attach_disk("vm", "host-0")
        guest, backup = NbdClient(path), NbdClient(path, TIMEOUT_SECONDS)
        guest.read_data(0, 4096)
        stop_event = threading.Event()

        def run_guest():
            while not arguments.control and not stop_event.wait(1):
                guest.read_data(0, 4096)

        thread = threading.Thread(target=run_guest)
        thread.start()
        latencies = []
        try:
            for index in range(READ_COUNT):
                start_time = time.monotonic()
                backup.read_data(index * READ_BYTES, READ_BYTES)
                latencies.append(round(time.monotonic() - start_time, 1))
        except TimeoutError:
            latencies.append("a timeout")
        finally:
            stop_event.set()
            thread.join()
    return "a timeout" in latencies, (
        f"expected each of {READ_COUNT} reads within {TIMEOUT_SECONDS} s, got {latencies}"
    )


run_main(run_test, __doc__)
