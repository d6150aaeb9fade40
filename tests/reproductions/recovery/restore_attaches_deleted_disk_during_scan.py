#!/usr/bin/python3
"""Until a server has scanned its orphans after a restore, an attachment without --force gives the
deleted disk of a reused name (O27).

The backup has "db" attached. The operator then deletes it and creates another "db", whose VM
writes many extents and stops. The agent restarts, and the VM starts right after the restore. The
scan of this orphan takes about 0.3 s, so the restore is repeated up to RESTORE_COUNT times.

--purge backs up the detached disk, and purges it.
--control waits for the scans before the attachment.
"""

import subprocess
import sys
import time

from local_pool import LocalPool, SetupError, connect_nbd, create_block, read_label, run_script
from restore_steps import back_up_metadata, restore_metadata

EXTENT_COUNT = 250_000
RESTORE_COUNT = 6


def create_written_disk(pool, size, label):
    uri = pool.create_attached_disk("db", size)
    handle = connect_nbd(uri)
    handle.pwrite(create_block(label), 0)
    handle.shutdown()
    return uri


def write_extents(uri):
    subprocess.run(
        ["fio", "--name=writer", "--thread", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite"]
        + ["--bs=4k", "--iodepth=64", "--offset=1M", f"--number_ios={EXTENT_COUNT}"],
        stdout=subprocess.DEVNULL,
        check=True,
    )


def try_attach_disk(pool):
    """Returns the URI, or None if two attempts fail."""
    for _ in range(2):
        result = pool.run("disk", "attach", "db", "--host", "host-0", check=False)
        print("disk attach:", (result.stdout + result.stderr).strip())
        if result.returncode == 0:
            return result.stdout.strip()
    return None


def main(is_control):
    is_purged = "--purge" in sys.argv
    with LocalPool(server_size="4G", server_iops=0) as pool:
        create_written_disk(pool, "4M", "deleted disk")
        if is_purged:
            pool.run("disk", "detach", "db")
        backup_path = back_up_metadata(pool)
        pool.run("disk", "detach", "db")
        pool.run("disk", "delete", "db", *(["--purge"] if is_purged else []))
        write_extents(create_written_disk(pool, "16G", "current disk"))
        pool.run("disk", "detach", "db")
        time.sleep(3)
        if not is_purged and not pool.get_json("disk", "list-deleted"):
            raise SetupError("the deleted disk was purged early")
        expectation = "expected a refusal or the label 'current disk', got"
        for _ in range(RESTORE_COUNT):
            pool.control("kill", "host-0")
            pool.control("start", "host-0")
            restore_metadata(pool, backup_path)
            if is_control:
                pool.wait_until_ready()
            if uri := try_attach_disk(pool):
                label = read_label(connect_nbd(uri))
                return label != "current disk", f"{expectation} '{label}'"
        return False, f"{expectation} a refusal after each of {RESTORE_COUNT} restores"


run_script(main)
