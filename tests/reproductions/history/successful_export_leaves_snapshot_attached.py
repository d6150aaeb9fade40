#!/usr/bin/python3
"""N6, O4: the host has no link to the manager while `snapshot export` ends. The command
exits with 0, and the snapshot must then be deletable, as in "Back up a VM" of docs/snapshots.md.

No manager fails, unlike in SNAP-5. With --control, the link stays.
"""
import contextlib
import subprocess
import time

from fault_injector import FaultInjector
from history_pool import SetupError
from reproduction import connect_nbd, run_reproduction, wait_until

MAX_OUTAGE_SECONDS = 20


def reproduce(pool, options):
    def run_command(*arguments):
        return pool.run_command(*arguments, check=True).stdout.strip()

    def count_clients():
        [snapshot] = pool.query_json("snapshot", "list")
        return sum(export["client_count"] or 0 for export in snapshot["exports"])

    pool.control_nodes(
        "up",
        "--servers",
        3,
        "--hosts",
        2,
        "--managers",
        1,
        "--etcd",
        1,
        "--server-size",
        "256M",
        check=True,
    )
    pool.control_nodes("stop", "host-1", check=True)
    pool.start_node("host-1")  # It gets a group id for the packet filter.
    run_command("wait")
    run_command("disk", "create", "vm", "--size", "64M")
    connect_nbd(run_command("disk", "attach", "vm", "--host", "host-0")).pwrite(b"a" * (8 << 20), 0)
    run_command("snapshot", "create", "vm@night")
    export = subprocess.Popen(
        [
            "flowdisk",
            "snapshot",
            "export",
            "vm@night",
            pool.directory + "/night.qcow2",
            "--host",
            "host-1",
            "--limit",
            "200",
        ]
    )
    wait_until(count_clients, 10, "a client of the snapshot")
    outage = FaultInjector(pool, 0, [], 0).filter_packets(
        "host_partition", ["host-1"], [("host-1", "manager-0")], direction="both"
    )
    with contextlib.nullcontext() if options.control else outage:
        with contextlib.suppress(subprocess.TimeoutExpired):
            export.wait(MAX_OUTAGE_SECONDS)
    if export.wait(60) != 0:
        raise SetupError(f"expected the export to succeed, got status {export.returncode}")
    run_command("wait")
    time.sleep(25)
    result = pool.run_command("snapshot", "delete", "vm@night")
    return result.returncode != 0, (
        f"expected the deletion after a successful export to succeed, got"
        f" {result.stderr.strip() or 'success'}"
    )


run_reproduction(__doc__, reproduce)
