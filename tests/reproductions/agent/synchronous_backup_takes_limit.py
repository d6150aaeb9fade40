#!/usr/bin/python3
"""A backup with one read in flight takes most of a disk's limit from the guest (docs/limits.md).

The guest keeps 16 reads of 4 KiB in flight, and the backup one of 1 MiB.
--control gives the backup two reads in flight.
"""

import threading
import time

from agent_pool import READ, Cluster, NbdClient, run_main

LIMIT, DURATION_SECONDS = 200, 12


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        cluster.run("disk", "create", "vm", "--size=1G", f"--limit={LIMIT}")
        path = cluster.attach_disk("vm", "host-0")
        NbdClient(path).read_data(0, 512)
        rates = {}

        def measure_rate(name, length, depth):
            client, count = NbdClient(path), 0
            for _ in range(depth):
                client.send_request(READ, 0, length)
            while time.monotonic() < end_time:
                client.receive_reply()
                client.send_request(READ, 0, length)
                count += 1
            client.close()
            rates[name] = round(count * -(-length // 8192) / DURATION_SECONDS, 1)

        end_time = time.monotonic() + DURATION_SECONDS
        backup_depth = 2 if arguments.control else 1
        backup = threading.Thread(target=measure_rate, args=("backup", 1 << 20, backup_depth))
        backup.start()
        measure_rate("guest", 4096, 16)
        backup.join()
    return rates["guest"] < rates["backup"] / 2, (
        f"expected about equal shares of {LIMIT} units/s, got {rates}"
    )


run_main(run_test, __doc__)
