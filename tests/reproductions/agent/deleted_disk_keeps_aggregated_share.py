#!/usr/bin/python3
"""A disk that is deleted just after an orderly detach keeps its aggregated share for 10 s (L8).

An idle disk has the whole limit, and the next disk's attachment waits for it. A second client
keeps changing a disk of another policy, which makes the manager's rounds frequent.
--control waits 1 s between the detachment and the deletion.
"""

import threading
import time

from agent_pool import Cluster, NbdClient, run_main

DURATION_SECONDS = 120


def run_test(arguments):
    with Cluster() as cluster:
        for name in ["tenant", "other"]:
            cluster.run("policy", "create", name, "--type=aggregated", "--limit=2000")
        cluster.run("disk", "create", "other", "--size=64M", "--policy=other")
        stop_event = threading.Event()

        def change_other_disk():
            while not stop_event.is_set():
                cluster.attach_disk("other", "host-1")
                cluster.run("disk", "detach", "other")

        thread = threading.Thread(target=change_other_disk, daemon=True)
        thread.start()
        end_time, seconds, cycle_count = time.monotonic() + DURATION_SECONDS, 0, 0
        while seconds <= 7 and time.monotonic() < end_time:
            cycle_count += 1
            cluster.run("disk", "create", "vm", "--size=64M", "--policy=tenant")
            start_time = time.monotonic()
            client = NbdClient(cluster.attach_disk("vm", "host-0"))
            seconds = max(seconds, time.monotonic() - start_time)
            client.read_data(0, 4096)
            client.close()
            cluster.run("disk", "detach", "vm")
            time.sleep(1 if arguments.control else 0)
            cluster.run("disk", "delete", "vm", "--purge")
        stop_event.set()
        thread.join()
    return seconds > 7, (
        f"expected each attachment within 5 s, got up to {seconds:.1f} s in {cycle_count} cycles"
    )


run_main(run_test, __doc__)
