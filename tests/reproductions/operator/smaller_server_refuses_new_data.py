#!/usr/bin/python3
"""`server add` of a smaller server gives ENOSPC far below the data limit (S2, S5, O20).

Four servers are 61% full, and accept new data up to 71%. A fifth of half their size gets an equal
number of groups, and fills up. It gives groups back, but keeps their copies for 10 s, and refuses
new data for its remaining groups meanwhile.

--control adds a server of the same size.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster
from pool_steps import MIB, add_server, create_filled_disk, measure_writes

USED_SHARE = 0.61
ROUND_COUNT = 25


def run_test(arguments):
    with Cluster(servers=4, hosts=1, server_size="512M") as cluster:
        filled_mib = int(cluster.get_status()["capacity_bytes"] * USED_SHARE / 2 / MIB)
        client = create_filled_disk(cluster, "live", filled_mib)
        time.sleep(4)
        add_server(cluster, "server-9", "512M" if arguments.control else "256M")
        results = [
            measure_writes(client, start_mib, start_mib + 1, 0.7)
            for start_mib in range(2048, 2048 + ROUND_COUNT)
        ]
        print(cluster.run("status").stdout, cluster.run("server", "list").stdout)
        write_count, error_count = (sum(result[index] for result in results) for index in (0, 1))
        return error_count > 0, f"expected no ENOSPC, got {error_count} in {write_count} writes"


run_main(run_test, __doc__)
