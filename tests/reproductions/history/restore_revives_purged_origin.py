#!/usr/bin/python3
"""O38: a metadata restore revives a purged disk if a clone of one of its snapshots exists. It
returns as `recovered-ID`, with its reservation.

The disk is purged after the backup, and the servers have stored the purge. With --control, the
clone is a disk without an origin.
"""
import time

from fault_injector import FaultInjector
from reproduction import connect_nbd, run_reproduction, wait_until

BLOCK_BYTES, RESERVATION = 4096, 1000


def write_block(pool, name, text):
    uri = pool.run_command("disk", "attach", name, "--host", "host-0", check=True).stdout.strip()
    handle = connect_nbd(uri)
    handle.pwrite(text.ljust(BLOCK_BYTES), 0)
    handle.shutdown()


def reproduce(pool, options):
    shape = "--servers", 3, "--hosts", 1, "--managers", 1, "--etcd", 1, "--server-size", "256M"
    pool.control_nodes("up", *shape, check=True)
    rates = "--reservation", RESERVATION, "--allow-overcommit"
    pool.run_command("disk", "create", "origin", "--size", "1M", *rates, check=True)
    write_block(pool, "origin", b"origin")
    pool.run_command("snapshot", "create", "origin@first", check=True)
    source = ("--size", "1M") if options.control else ("--from", "origin@first")
    pool.run_command("disk", "create", "clone", *source, check=True)
    write_block(pool, "clone", b"clone")
    injector = FaultInjector(pool, seed=0, faults=[], long_share=0)
    injector.restore_metadata()  # The first call only takes the backup.

    pool.run_command("disk", "detach", "origin", check=True)
    pool.run_command("disk", "delete", "origin", "--purge", check=True)
    time.sleep(3)  # The servers store a purge within a second.
    injector.restore_metadata()
    wait_until(lambda: pool.query_json("disk", "list"), 30, "a list of disks")
    time.sleep(6)

    names = sorted(disk["name"] for disk in pool.query_json("disk", "list"))
    status = pool.query_json("status")
    return names != ["clone"], (
        f"expected only the disk clone and no reservation, got the disks {names},"
        f" {status['reserved_iops']} reserved IOPS and health {status['health']}"
    )


run_reproduction(__doc__, reproduce)
