#!/usr/bin/python3
"""A restore misjudges the export of a migration's standby host that reports late (C2, O27).

--case revived: a destination that was detached after the backup gets its socket back, and writes.
--case source: an attachment without --force fences a source that became the owner while paused.
--case destination: the destination loses its export at the forced detachment of the source.
--control takes the backup after the disk's last change.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, can_connect


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "db", "--size", "64M")
        source_path = cluster.attach_disk("db", "host-0")
        NbdClient(source_path).write_data(0, b"A" * 512)
        cluster.back_up_metadata()
        path = cluster.attach_disk("db", "host-1", "--migrate")
        paused_hosts = ["host-0", "host-1"]
        if arguments.case == "revived":
            cluster.back_up_metadata()
            cluster.run("disk", "detach", "db", "--host", "host-1")
            assert not can_connect(path)
        elif arguments.case == "source":
            NbdClient(path).read_data(0, 512)
            path, paused_hosts = source_path, ["host-0"]
        cluster.control("pause", *paused_hosts)
        if arguments.case == "source":
            cluster.run("disk", "detach", "db", "--host", "host-1")
        # The servers store a revocation within 1 s.
        time.sleep(2)
        if arguments.control:
            cluster.back_up_metadata()
        cluster.erase_etcd()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        time.sleep(3)
        if arguments.case == "source":
            result = cluster.run("disk", "attach", "db", "--host", "host-1", check=False)
            print(f"the attachment without --force has exit status {result.returncode}")
        else:
            cluster.run("disk", "detach", "db", "--host", "host-0", "--force")
        cluster.control("resume", "host-0" if arguments.case == "source" else "host-1")
        time.sleep(8)
        is_expected = arguments.case != "revived"
        if is_written := can_connect(path):
            NbdClient(path).write_data(0, b"B" * 512)
        cluster.control("resume", *paused_hosts)
        return (
            is_written != is_expected,
            f"expected the standby host's write to {'succeed' if is_expected else 'fail'}, and it "
            f"{'succeeded' if is_written else 'failed'}",
        )


def add_arguments(parser):
    parser.add_argument("--case", choices=["revived", "source", "destination"], required=True)


run_main(run_test, __doc__, add_arguments)
