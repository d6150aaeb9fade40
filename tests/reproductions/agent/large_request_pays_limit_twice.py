#!/usr/bin/python3
"""A request above one window's budget waits for its whole cost twice if the pool needs over 2 s.

A 32 MiB write at a limit of 200 costs 20.5 s. The devices of this pool then need about 3 s for it.
The limiter takes that for a stall, restarts, and charges the finished write again. There is no
fault.
--control uses devices that need under 2 s.
"""

import time

from agent_pool import Cluster, NbdClient, run_main

LIMIT = 200
WRITE_BYTES = 32 << 20
MAX_STALL_SECONDS = 10


def run_test(arguments):
    with Cluster(server_iops=3000 if arguments.control else 1000) as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G", "--limit", LIMIT)
        client = NbdClient(cluster.attach_disk("vm", "host-0"), timeout=200)
        client.read_data(0, 512)
        start_time = time.monotonic()
        client.write_data(0, b"w" * WRITE_BYTES)
        elapsed_seconds = time.monotonic() - start_time
    cost_seconds = WRITE_BYTES / 8192 / LIMIT
    return (
        elapsed_seconds > cost_seconds + MAX_STALL_SECONDS,
        (
            f"expected the cost of {cost_seconds:.1f} s plus at most {MAX_STALL_SECONDS} s; got "
            f"{elapsed_seconds:.1f} s"
        ),
    )


run_main(run_test, __doc__)
