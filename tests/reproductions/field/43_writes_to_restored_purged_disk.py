#!/usr/bin/python3
"""A purged disk is listed again after a restore, and is then used (O27, B1, B2, O10).

server-3 misses the purge, and every server restarts while etcd is lost. The attachment must be
refused, or the disk must keep new writes, and its unwritten half must read the same each time.
--control leaves out the purge.
"""

import time

from deployed_cluster import log_message
from agent_pool import run_main
from operator_pool import Cluster, parse_socket_path
from verified_disk import MIB, ModelDisk, create_disk

DISK_BYTES = 128 * MIB


def run_test(arguments):
    with Cluster(servers=4, server_iops=0) as cluster:
        servers = cluster.list_names("server", "servers")
        disk = ModelDisk(create_disk(cluster, "data", DISK_BYTES))
        disk.fill_disk()
        disk.client.shutdown()
        cluster.run("disk", "detach", "data")
        cluster.back_up_metadata()
        cluster.control("stop", "server-3")
        if not arguments.control:
            cluster.run("disk", "delete", "data", "--purge")
        time.sleep(arguments.purge_seconds)
        cluster.erase_etcd()
        cluster.control("stop", *servers[:3])
        cluster.control("start", *servers)
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_managers()
        time.sleep(5)
        cluster.run("wait", "--timeout=90")
        log_message(
            "used MiB:"
            f" {[item['used_bytes'] // MIB for item in cluster.run_json('server', 'list')]}"
        )
        result = cluster.run("disk", "attach", "data", "--host=host-0", check=False)
        if result.returncode != 0:
            return False, f"expected a refusal or a consistent disk, got: {result.stderr.strip()}"
        wrong_counts = {}

        def verify_disk(step):
            written_count = disk.count_wrong_sectors(DISK_BYTES // 2)
            counts = (written_count, disk.count_wrong_sectors() - written_count)
            log_message(f"{step}: wrong sectors in the first and second half: {counts}")
            if any(counts):
                wrong_counts[step] = counts

        try:
            disk.connect_socket(parse_socket_path(result.stdout))
            for offset in range(0, DISK_BYTES, MIB):
                disk.expected[offset : offset + MIB] = disk.read_range(offset, MIB)
            log_message(
                f"first read: {disk.expected.reshape(-1, 512).any(1).sum()} sectors are not zero"
            )
            verify_disk("second read")
            disk.fill_disk(DISK_BYTES // 2)
            time.sleep(60)
            verify_disk("after 60 s")
            for server in servers:
                cluster.control("stop", server)
                verify_disk(f"without {server}")
                cluster.control("start", server)
                time.sleep(5)
                cluster.run("wait", "--timeout=90")
            verify_disk("after the restarts")
        except TimeoutError as error:
            return (
                True,
                f"expected progress, got {error} at health {cluster.get_status()['health']}",
            )
        return (
            bool(wrong_counts or disk.errors),
            (
                f"expected a refusal or a consistent disk, got errors {set(disk.errors)} and wrong"
                f" sectors {wrong_counts}"
            ),
        )


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument(
        "--purge-seconds", type=float, default=5, help="time from the purge to the loss of etcd"
    ),
)
