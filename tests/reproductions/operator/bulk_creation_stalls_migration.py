#!/usr/bin/python3
"""A migrated VM's first write waits behind every queued bulk creation (B3, O9).

--control leaves the bulk requests out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from agent_pool import run_main
from operator_pool import Cluster, NbdClient


def run_test(arguments):
    with Cluster(etcd=3, server_size="256M") as cluster, ThreadPoolExecutor(8) as executor:
        cluster.run("disk", "create", "vm", "--size", "1G")
        NbdClient(cluster.attach_disk("vm", "host-0")).write_data(0, b"\1" * 4096)
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"), 120)
        requests = [
            executor.submit(
                cluster.call_api,
                "POST",
                "/v1/bulk/create",
                {
                    "disks": [
                        {"name": f"disk-{batch}-{index}", "size_bytes": 1 << 30}
                        for index in range(20000)
                    ]
                },
            )
            for batch in range(0 if arguments.control else arguments.request_count)
        ]
        time.sleep(1.5)
        start = time.monotonic()
        destination.write_data(0, b"\2" * 4096)
        wait = time.monotonic() - start
        print(
            [request.result() for request in requests],
            f"done after {time.monotonic() - start:.1f} s",
        )
        return wait > 10, f"expected a wait of at most 10 s on the destination, got {wait:.1f} s"


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--request-count", type=int, default=6)
)
