#!/usr/bin/python3
"""Status and events omit a guest whose writes all fail on a migration's source (ADMIN-60; O13).

A tool writes on the destination before the guest has moved, so the guest's writes get EPERM. They
do not ask for the ownership, and the manager ignores the failures of a host that does not own the
disk.

--control adds one read of the guest, which returns the ownership to the source.
"""

import errno
import time

from agent_pool import WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster(server_size="128M") as cluster:
        cluster.run("disk", "create", "vm", "--size", "4M")
        guest = NbdClient(cluster.attach_disk("vm", "host-0"))
        guest.write_data(0, b"1" * 512)
        NbdClient(cluster.attach_disk("vm", "host-1", "--migrate")).write_data(0, b"2" * 512)
        if arguments.control:
            guest.read_data(0, 512)
        for _ in range(50):
            assert guest.execute_request(WRITE, 0, 512, b"3" * 512)[0] == errno.EPERM
            time.sleep(0.1)
        [flow] = cluster.run_json("flow", "list")
        has_event = "requests_failed" in cluster.run("event", "list", "--json").stdout
    return (
        flow["status"] != "failing" or not has_event,
        f"expected 'failing' and an event after 50 errors, got '{flow['status']}', {has_event=}",
    )


run_main(run_test, __doc__)
