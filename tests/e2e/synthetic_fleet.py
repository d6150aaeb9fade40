"""Synthetic hosts with uneven disks, for the dashboard's tests and the control-plane benchmark."""

import contextlib
import itertools
import subprocess

from local_cluster import BUILD_DIRECTORY, wait_until

BULK_ENTRY_COUNT = 20_000


@contextlib.contextmanager
def run_synthetic_hosts(cluster, host_count, redirected_count=0):
    expected_count = cluster.get_status()["hosts_connected"] + host_count
    command = [
        BUILD_DIRECTORY / "flowdisk-synthetic-hosts",
        f"--dir={cluster.directory}",
        f"--hosts={host_count}",
        f"--redirected={redirected_count}",
    ]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: cluster.get_status()["hosts_connected"] >= expected_count)
            yield
        finally:
            process.terminate()


def make_disks(disk_count, total_reservation):
    """Of each 41 disks, one is reserved, four are greedy and the others are nearly idle."""
    reservation = max(1, int(total_reservation * 41 / disk_count))
    kinds = [("payments", {"reservation": reservation, "limit": 2 * reservation})]
    kinds += [("backup", {})] * 4 + [("vm", {})] * 36
    return [
        {"name": f"{prefix}-{index}", "size_bytes": 100 << 30, **policy}
        for index, (prefix, policy) in zip(range(disk_count), itertools.cycle(kinds))
    ]


def create_attached_disks(cluster, disks, host_count):
    attachments = [
        {"disk": disk["name"], "host": f"synthetic-{index % host_count}"}
        for index, disk in enumerate(disks)
    ]
    for action, key, entries in (
        ("create", "disks", disks),
        ("attach", "attachments", attachments),
    ):
        for start in range(0, len(entries), BULK_ENTRY_COUNT):
            body = {key: entries[start : start + BULK_ENTRY_COUNT]}
            status, response = cluster.send_request("POST", f"/v1/bulk/{action}", body)
            assert status in (200, 201), response
