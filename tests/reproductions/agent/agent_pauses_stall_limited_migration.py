#!/usr/bin/python3
"""A migrating disk with a limit stalls for over 10 s if its two agents pause for 4 s in turn (B3).

--control: only the source pauses.
"""

import concurrent.futures
import time

from agent_pool import Cluster, NbdClient, run_main


def measure_read_seconds(client):
    start_time = time.monotonic()
    client.read_data(0, 512)
    return time.monotonic() - start_time


def run_test(arguments):
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.run("disk", "create", "vm", "--size=1G", "--limit=500")
        source = NbdClient(cluster.attach_disk("vm", "host-0"))
        source.write_data(0, b"x" * 512)
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        time.sleep(3)
        cluster.control("pause", "host-0")
        read = executor.submit(measure_read_seconds, destination)
        time.sleep(4)
        cluster.control("resume", "host-0")
        if not arguments.control:
            time.sleep(4)
            cluster.control("pause", "host-1")
            time.sleep(4)
            cluster.control("resume", "host-1")
        seconds = read.result()
    return seconds > 10, f"expected the destination's read within 10 s, got {seconds:.1f} s"


run_main(run_test, __doc__)
