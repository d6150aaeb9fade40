#!/usr/bin/python3
"""After a restore, a disk that was recovered before the backup cannot be attached, and the error
tells the operator to delete it (O25, O27). An unrelated orphan exists.

--control never deletes and recovers the disk.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, wait_until
from pool_steps import create_filled_disk


def create_detached_disk(cluster, name):
    create_filled_disk(cluster, name, 1).close()
    cluster.run("disk", "detach", name)


def run_test(arguments):
    with Cluster() as cluster:
        create_detached_disk(cluster, "db")
        if not arguments.control:
            cluster.run("disk", "delete", "db")
            cluster.run("disk", "recover", "db")
        cluster.back_up_metadata()
        create_detached_disk(cluster, "unrelated")
        time.sleep(2)
        cluster.restore_metadata()
        wait_until(lambda: cluster.run_json("orphan", "list"), "the orphan")
        result = cluster.run("disk", "attach", "db", "--host", "host-0", check=False)
        return (
            result.returncode != 0,
            f"expected an attachment, got status {result.returncode} {result.stderr.strip()}",
        )


run_main(run_test, __doc__)
