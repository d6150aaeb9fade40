#!/usr/bin/python3
"""N7, N5, O29: `orphan recover` returns a clone's data after a server's device was replaced.

`template` is a clone of `golden` that is never attached. After the metadata backup, `vm` is cloned
from a snapshot of `template`, written and detached. server-0 then gets a blank device, and copies
only the nearest ancestor of `vm` from the others. After the restore, server-0 reports first.

--variant restart: server-0 keeps its device, and is only stopped during the attachment of `vm`.
--delete-snapshot: the backup precedes `template`, and golden@release is deleted after the restore.
  The next leader has the complete ancestors, but their layer is released by then.
--natural-order does not delay the other servers' connections to the manager.
--control leaves the failure of server-0 out.
"""

import sys
import time

from catalog_steps import (
    DISK_SIZE,
    OFFSETS,
    attach_and_count_labels,
    back_up_metadata,
    detach_disk,
    restore_metadata,
    run_until_success,
    start_manager,
    write_blocks,
)
from local_pool import LocalPool, get_option, run_script, wait_until


def start_manager_with_first_server(pool, first_server):
    """Makes the scan for orphans of `first_server` arrive before the others."""
    other_servers = [server for server in pool.servers if server != first_server]
    if "--natural-order" in sys.argv:
        return start_manager(pool)
    pool.control("stop", *other_servers)
    pool.control("start", "manager-0")
    wait_until(lambda: pool.get_json("orphan", "list"), f"{first_server} reports the orphan")
    pool.control("start", *other_servers)
    pool.wait_until_ready()
    time.sleep(2)


def main(is_control):
    is_restart = get_option("--variant", "wipe") == "restart"
    deletes_snapshot = "--delete-snapshot" in sys.argv
    with LocalPool(server_iops=0) as pool:
        write_blocks(pool.create_attached_disk("golden", DISK_SIZE), "golden")
        detach_disk(pool, "golden")
        pool.run("snapshot", "create", "golden@release")
        back_up_metadata(pool)
        pool.run("disk", "create", "template", "--from", "golden@release")
        pool.run("snapshot", "create", "template@release")
        if not deletes_snapshot:
            back_up_metadata(pool)

        pool.run("disk", "create", "vm", "--from", "template@release")
        disk_id = pool.get_json("disk", "show", "vm")["id"]
        if is_restart and not is_control:
            pool.control("stop", "server-0")
        write_blocks(pool.attach_disk("vm"), "vm", OFFSETS[::2])
        detach_disk(pool, "vm")
        if not is_control:
            if not is_restart:
                pool.control("wipe", "server-0")
            pool.control("start", "server-0")
        pool.wait_until_ready()

        restore_metadata(pool)
        start_manager_with_first_server(pool, "server-0")
        if deletes_snapshot:
            run_until_success(pool, "snapshot", "delete", "golden@release")
            time.sleep(3)
            pool.control("stop", "manager-0")
            start_manager_with_first_server(pool, "server-1")
        (orphan,) = [item for item in pool.get_json("orphan", "list") if item["id"] == disk_id]
        print(f"the orphan of a disk of {DISK_SIZE} is {orphan}")
        # With incomplete ancestors, `min_size_bytes` exceeds the disk's size.
        run_until_success(pool, "orphan", "recover", disk_id, "vm", "--size", "64M")
        labels = attach_and_count_labels(pool, "vm")
        expected = {"vm": len(OFFSETS) // 2, "golden": len(OFFSETS) // 2}
        return labels != expected, (
            f"expected the blocks {expected}, got {labels} with health "
            f"{pool.get_status()['health']}"
        )


run_script(main)
