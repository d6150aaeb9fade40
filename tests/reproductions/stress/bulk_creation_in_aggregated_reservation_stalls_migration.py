#!/usr/bin/python3
"""B3, O9: a bulk creation in an aggregated policy with a reservation takes quadratic time, and
the hosts of the policy's other disks fall behind the manager by tens of seconds.

The policy has 2,000 idle attached disks on host-0, and one request creates 6,000 more. Meanwhile an
unrelated disk completes its live migration to host-0. With
--control the policy has a limit instead of the reservation.
"""

import time

import local_pool
import nbd_load
import psutil
from nbd_load import GIB, MIB, WRITE, Job

ATTACHED_COUNT = 2000
CREATED_COUNT = 6000
MAX_STALL_SECONDS = 10
SWITCH_SECONDS = 15


def main(is_control):
    nbd_load.raise_descriptor_limit()
    rates = ("--limit", 20000) if is_control else ("--reservation", 2000)
    with local_pool.LocalPool(servers=3, hosts=2, server_size="1G") as pool:
        pool.run("policy", "create", "tenant", "--type", "aggregated", *rates)
        nbd_load.create_attached_disks(pool, "idle", ATTACHED_COUNT, policy="tenant")
        (source_uri,) = nbd_load.create_attached_disks(pool, "moving", 1, ("host-1",))
        destination_uri = pool.attach_disk("moving-0", "host-0", "--migrate")
        agent = psutil.Process(pool.get_process_ids()["host-0"])
        time.sleep(5)
        start_bytes = agent.memory_info().rss
        common = dict(command=WRITE, rate=20, span=4 * MIB)
        load = nbd_load.Load(
            75,
            [
                Job(source_uri, end=SWITCH_SECONDS, **common),
                Job(destination_uri, start=SWITCH_SECONDS + 0.5, **common),
            ],
        )
        disks = [
            {"name": f"new-{index}", "size_bytes": GIB, "policy": "tenant"}
            for index in range(CREATED_COUNT)
        ]
        nbd_load.call_api(pool, "POST", "/v1/bulk/create", {"disks": disks})
        creation_seconds = time.monotonic() - load.start_time
        growth_mib = (agent.memory_info().rss - start_bytes) // MIB
        ((_, destination_record),) = load.collect_records()
    stall_seconds = nbd_load.find_longest_stall(destination_record, load.end_time)
    return stall_seconds > MAX_STALL_SECONDS, (
        f"expected the migrating disk to stall at most {MAX_STALL_SECONDS} s, got "
        f"{stall_seconds:.1f} s; the creation of {CREATED_COUNT} disks took {creation_seconds:.1f} "
        f"s, and the agent grew by {growth_mib} MiB"
    )


if __name__ == "__main__":
    local_pool.run_script(main)
