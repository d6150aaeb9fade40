#!/usr/bin/python3
"""After a restore, a late report revives a detached export of a migration (B2, X4, O27).

--detach before: the paused source is detached by force before the restore, and reports first.
--detach after: the paused destination is detached without --force after the restore.
--control takes the backup after the disk's last change. A refused detachment keeps the promise.
"""

import time

import agent_pool
from operator_pool import Cluster, NbdClient


def run_test(arguments):
    is_before = arguments.detach == "before"
    with Cluster(server_size="128M") as cluster:
        cluster.run("disk", "create", "db", "--size", "8M")
        source_path = cluster.attach_disk("db", "host-0")
        NbdClient(source_path).write_data(0, b"A" * 512)
        destination_path = cluster.attach_disk("db", "host-1", "--migrate")
        writer = agent_pool.NbdClient(source_path if is_before else destination_path)
        cluster.back_up_metadata()
        if is_before:
            cluster.control("pause", "host-0")
        NbdClient(destination_path).read_data(0, 512)
        if is_before:
            cluster.run("disk", "detach", "db", "--host", "host-0", "--force")
        else:
            NbdClient(source_path).read_data(0, 512)
        # The servers store a revocation within 1 s.
        time.sleep(2)
        if arguments.control:
            cluster.back_up_metadata()
        cluster.control("pause", "host-0", "host-1")
        cluster.erase_etcd()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        time.sleep(3)
        if not is_before:
            result = cluster.run("disk", "detach", "db", "--host", "host-1", check=False)
            if result.returncode != 0:
                return False, f"the detachment was refused: {result.stderr.strip()}"
        writer.send_request(agent_pool.WRITE, 0, 512, b"B" * 512)
        for host in ["host-0", "host-1"]:
            cluster.control("resume", host)
            time.sleep(5)
        data = NbdClient(destination_path if is_before else source_path).read_data(0, 512)[:1]
        return data != b"A", f"expected b'A' without the detached host's write, got {data}"


def add_arguments(parser):
    parser.add_argument("--detach", choices=["before", "after"], required=True)


agent_pool.run_main(run_test, __doc__, add_arguments)
