#!/usr/bin/python3
"""`disk recover` gives no warning for a reservation that a machine's loss would break (R10, O25).

--control creates the disk again instead.
"""

from agent_pool import run_main
from operator_pool import Cluster


def run_test(arguments):
    with Cluster() as cluster:
        reservation = int(0.8 * cluster.get_status()["capacity_iops"])
        creation = ["disk", "create", "db", "--size", "1G", "--reservation", reservation]
        if "warning" not in cluster.run(*creation).stderr:
            raise RuntimeError(f"disk create with reservation {reservation} gave no warning")
        cluster.run("disk", "delete", "db")
        result = cluster.run(*(creation if arguments.control else ["disk", "recover", "db"]))
        survives = cluster.get_status()["survives_server_loss"]
        return (
            "warning" not in result.stderr and not survives,
            f"expected a warning, got {result.stderr!r} with survives_server_loss {survives}",
        )


run_main(run_test, __doc__)
