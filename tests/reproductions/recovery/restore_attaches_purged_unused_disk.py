#!/usr/bin/python3
"""After a restore, an attachment without --force gives the purged blank disk of a reused name,
although its successor is an orphan (O27).

The backup follows the creation of "db". The operator purges it before its first attachment, and
creates a larger "db", whose VM writes and stops.

--control attaches and detaches the first "db" before the purge.
"""

import time

from local_pool import LocalPool, connect_nbd, create_block, read_label, run_script
from restore_steps import back_up_metadata, restore_metadata


def main(is_control):
    with LocalPool() as pool:
        pool.run("disk", "create", "db", "--size", "4M")
        backup_path = back_up_metadata(pool)
        if is_control:
            pool.attach_disk("db")
            pool.run("disk", "detach", "db")
        pool.run("disk", "delete", "db", "--purge")
        handle = connect_nbd(pool.create_attached_disk("db", "8M"))
        handle.pwrite(create_block("current disk"), 0)
        handle.shutdown()
        pool.run("disk", "detach", "db")
        time.sleep(3)
        restore_metadata(pool, backup_path)
        pool.wait_until_ready()
        result = pool.run("disk", "attach", "db", "--host", "host-0", check=False)
        expectation = "expected a refusal or the label 'current disk', got"
        if result.returncode != 0:
            return False, f"{expectation}: {result.stderr.strip()}"
        label = read_label(connect_nbd(result.stdout.strip()))
        return label != "current disk", f"{expectation} '{label}'"


run_script(main)
