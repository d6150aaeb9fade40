#!/usr/bin/python3
"""After a restore, a failed host that returns brings a purged disk back, with its name (O27).

The disk is created after the backup, detached by force from the failed host, and purged.
--control takes the backup after the creation.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient


def run_test(arguments):
    with Cluster() as cluster:
        cluster.back_up_metadata()
        cluster.run("disk", "create", "db", "--size", "64M", "--reservation", 2000)
        NbdClient(cluster.attach_disk("db", "host-0")).write_data(0, b"A" * 512)
        if arguments.control:
            cluster.back_up_metadata()
        cluster.control("kill", "host-0")
        cluster.run("disk", "detach", "db", "--force")
        cluster.run("disk", "delete", "db", "--purge")
        # The servers poll the revocations once per second.
        time.sleep(3)
        cluster.erase_etcd()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        time.sleep(8)
        cluster.control("start", "host-0")
        cluster.run("wait", "--timeout", 60)
        time.sleep(10)
        disks = [(disk["name"], disk["host"]) for disk in cluster.run_json("disk", "list")]
        status = cluster.get_status()
        return (
            bool(disks),
            f"expected no disk, got {disks}, {status['reserved_iops']} reserved IOPS and the "
            f"problems {status['problems']}",
        )


run_main(run_test, __doc__)
