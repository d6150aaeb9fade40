#!/usr/bin/python3
"""S2, B3: a server that restarts while larger servers are down refuses new data below the limit.

One rack has two servers of 256 MiB, and the other four of 128 MiB. The pool is at 77% of its data
limit. The first rack fails, the rebuild ends, and one of the remaining servers restarts. It assumes
that the missing servers have the mean capacity, which lowers its data limit by a third.

--control leaves the restart out.
"""

import sys
import time

import nbd

from namespace_cluster import Cluster, SetupError, connect_nbd, run_isolated, wait_until

MIB = 1 << 20
FILLED_MIB = 125
WRITE_COUNT = 100


class UnevenCluster(Cluster):
    def describe_server(self, machine, failure_domain=None):
        self.server_size = "256M" if failure_domain == "large" else "128M"
        return super().describe_server(machine, failure_domain)

    def wait_for_rebuild(self):
        def is_rebuilt():
            status = self.get_status()
            return status["servers_up"] == 4 and status["degraded_groups"] == 0

        time.sleep(3)
        if not wait_until(is_rebuilt, 90):
            raise SetupError("the rebuild did not end within 90 s")


def main(directory):
    cluster = UnevenCluster(directory, range(6), ["large"] * 2 + ["small"] * 4)
    handle = connect_nbd(cluster.create_disk("disk", "1G", "host-0"))
    time.sleep(3)
    for index in range(FILLED_MIB):
        handle.pwrite(b"a" * MIB, index * MIB)
    for server in cluster.servers[:2]:
        cluster.kill_node(server)
    cluster.wait_for_rebuild()
    if "--control" not in sys.argv:
        cluster.kill_node("server-2")
        cluster.start_node("server-2")
        cluster.wait_for_rebuild()
    # The substitutes of server-2 drop their copies after 30 s.
    time.sleep(35)
    error_count = 0
    for index in range(WRITE_COUNT):
        try:
            handle.pwrite(b"b" * 4096, FILLED_MIB * MIB + (index << 16))
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            error_count += 1
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    print(f"expected no ENOSPC, got it for {error_count} of {WRITE_COUNT} writes of 4 KiB")
    return int(error_count > 0)


run_isolated(main)
