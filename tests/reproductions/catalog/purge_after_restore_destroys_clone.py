#!/usr/bin/python3
"""N7, N5: after a metadata restore, the purge of a clone's origin leaves the clone's data intact.

`template` is a clone that is never attached. After the metadata backup it gets a snapshot, from
which `vm` is cloned, attached and written. Seconds later, all servers crash and etcd is lost. After
the restore, `template` is deleted and purged while `vm` is attached.

--control leaves the servers running.
"""

import time

from catalog_steps import (
    DISK_SIZE,
    OFFSETS,
    back_up_metadata,
    count_labels,
    detach_disk,
    restore_metadata,
    run_until_success,
    start_manager,
    write_blocks,
)
from local_pool import LocalPool, SetupError, run_script


def main(is_control):
    with LocalPool(server_iops=0) as pool:
        write_blocks(pool.create_attached_disk("golden", DISK_SIZE), "golden")
        detach_disk(pool, "golden")
        pool.run("snapshot", "create", "golden@release")
        pool.run("disk", "create", "template", "--from", "golden@release")
        back_up_metadata(pool)
        pool.run("snapshot", "create", "template@release")
        pool.run("disk", "create", "vm", "--from", "template@release")
        uri = pool.attach_disk("vm")
        write_blocks(uri, "vm", OFFSETS[::2])
        time.sleep(5)

        pool.control("kill", "etcd-0", "manager-0", *([] if is_control else pool.servers))
        if not is_control:
            pool.control("start", *pool.servers)
        restore_metadata(pool)
        start_manager(pool)
        expected = {"vm": len(OFFSETS) // 2, "golden": len(OFFSETS) // 2}
        if (labels := count_labels(uri)) != expected:
            raise SetupError(f"expected the blocks {expected} after the restore, got {labels}")
        print(pool.run("snapshot", "list").stdout)
        run_until_success(pool, "disk", "delete", "template", "--purge")
        time.sleep(3)
        labels = count_labels(uri)
        return labels != expected, f"expected the blocks {expected} after the purge, got {labels}"


run_script(main)
