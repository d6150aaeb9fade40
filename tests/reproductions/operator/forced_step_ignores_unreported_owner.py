#!/usr/bin/python3
"""After a restore, `--force` overlooks a paused host that attached the disk after the backup.

--step detach: `disk detach --force` succeeds, and the client still writes (X4).
--step attach: `disk attach --force` lists no fenced host, so the hook lets that VM migrate (C15).
--control attaches the disk before the backup.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "db", "--size", "64M")
        if not arguments.control:
            cluster.back_up_metadata()
        client = NbdClient(cluster.attach_disk("db", "host-0"))
        client.write_data(0, b"A" * 512)
        if arguments.control:
            cluster.back_up_metadata()
        cluster.control("pause", "host-0")
        cluster.erase_etcd()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        time.sleep(8)
        if arguments.step == "attach":
            cluster.attach_disk("db", "host-1", "--force")
        else:
            cluster.run("disk", "detach", "db", "--force")
        time.sleep(3)
        cluster.control("resume", "host-0")
        cluster.run("wait", "--timeout", 60)
        time.sleep(2)
        disk = cluster.run_json("disk", "show", "db")
        try:
            client.write_data(0, b"B" * 512)
            is_written = True
        except OSError:
            is_written = False
        return (
            is_written or disk["fenced_hosts"] != ["host-0"],
            f"expected a failed write and the fenced hosts ['host-0'] after '{arguments.step} "
            f"--force', got {'an acknowledged' if is_written else 'a failed'} write, "
            f"{disk['fenced_hosts']} and the host {disk['host']}",
        )


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument("--step", choices=["detach", "attach"], default="detach"),
)
