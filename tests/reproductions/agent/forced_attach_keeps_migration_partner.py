#!/usr/bin/python3
"""`disk attach --force` to a migration's destination does not fence the failed source.

The source's agent stops responding. The destination's read of one sector, which QEMU makes when it
starts, has moved the ownership. The forced attachment to that host then succeeds and changes
nothing. When the source returns, its VM takes the disk back and overwrites the new VM's data.
--control leaves out that read, so the source is still the owner at the forced attachment.
"""

import time

from agent_pool import WRITE, Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        old_client = NbdClient(cluster.attach_disk("vm", "host-0"), timeout=20)
        old_client.write_data(0, b"o" * 4096)
        destination_path = cluster.attach_disk("vm", "host-1", "--migrate")
        cluster.control("pause", "host-0")
        if not arguments.control:
            NbdClient(destination_path).read_data(0, 512)
        if cluster.run(
            "disk", "attach", "vm", "--host", "host-1", "--force", check=False
        ).returncode:
            return False, "expected a fenced source or a refusal, and got a refusal"
        new_client = NbdClient(cluster.attach_disk("vm", "host-1"))
        new_client.write_data(0, b"N" * 4096)
        cluster.control("resume", "host-0")
        time.sleep(3)
        try:
            is_acknowledged = old_client.execute_request(WRITE, 0, 4096, b"O" * 4096)[0] == 0
        except OSError:
            is_acknowledged = False
        value = chr(new_client.read_data(0, 4096)[0])
        fenced_hosts = cluster.run_json("disk", "show", "vm")["fenced_hosts"]
    return (
        is_acknowledged or value != "N",
        (
            "expected the old VM's write to fail and the new VM to read N; got acknowledged: "
            f"{is_acknowledged}, contents {value}, fenced hosts {fenced_hosts}"
        ),
    )


run_main(run_test, __doc__)
