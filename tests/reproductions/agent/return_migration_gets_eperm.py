#!/usr/bin/python3
"""A VM that migrates back to a host that was not detached gets EPERM for its writes (B3).

The VM has only read on host-1 when `disk attach --migrate` to host-0 returns the old export. Its
first write on host-1, during the copy of its memory, then revokes the destination's write access.
--control: that write precedes the attachment.
"""

from agent_pool import WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    block = b"x" * 4096
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size=1G")
        first = NbdClient(cluster.attach_disk("vm", "host-0"))
        first.write_data(0, block)
        second = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        first.close()
        second.read_data(0, 4096)
        if arguments.control:
            second.write_data(0, block)
        third = NbdClient(cluster.attach_disk("vm", "host-0", "--migrate"))
        second.write_data(0, block)
        second.close()
        error, _ = third.execute_request(WRITE, 0, 4096, block)
    return error != 0, f"expected the destination's first write to succeed, got errno {error}"


run_main(run_test, __doc__)
