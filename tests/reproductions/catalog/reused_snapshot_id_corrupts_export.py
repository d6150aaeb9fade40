#!/usr/bin/python3
"""N3, N7, N13: an incremental export equals its snapshot after a metadata restore.

A clone gets a snapshot and a full export before its first attachment, after the metadata backup.
Seconds later, all servers crash and etcd is lost. After the restore, the clone is attached and
written, and the next snapshot gets the id of the lost one. A further snapshot is exported with the
first file as --backing, and that chain is imported.

A refusal of --backing passes. --control leaves the servers running.
"""

import time

from catalog_steps import (
    DISK_SIZE,
    OFFSETS,
    back_up_metadata,
    count_labels,
    detach_disk,
    restore_metadata,
    start_manager,
    write_blocks,
)
from local_pool import LocalPool, run_script

HOST_OPTION = ("--host", "host-0")


def main(is_control):
    with LocalPool(server_iops=0) as pool:
        base_path, increment_path = pool.root / "base.qcow2", pool.root / "increment.qcow2"
        write_blocks(pool.create_attached_disk("golden", DISK_SIZE), "golden")
        detach_disk(pool, "golden")
        pool.run("snapshot", "create", "golden@release")
        pool.run("disk", "create", "vm", "--from", "golden@release")
        back_up_metadata(pool)
        pool.run("snapshot", "create", "vm@sun")
        pool.run("snapshot", "export", "vm@sun", base_path, *HOST_OPTION)
        print(pool.run("snapshot", "list", "vm").stdout)
        time.sleep(5)

        pool.control("kill", "etcd-0", "manager-0", *([] if is_control else pool.servers))
        if not is_control:
            pool.control("start", *pool.servers)
        restore_metadata(pool)
        start_manager(pool)
        uri = pool.attach_disk("vm")
        write_blocks(uri, "mon", OFFSETS[::2])
        pool.run("snapshot", "create", "vm@mon")
        write_blocks(uri, "tue", OFFSETS[1::4])
        pool.run("snapshot", "create", "vm@tue")
        print(pool.run("snapshot", "list", "vm").stdout)
        arguments = ("vm@tue", increment_path, *HOST_OPTION, "--backing", base_path)
        if refusal := pool.run("snapshot", "export", *arguments, check=False).stderr.strip():
            return is_control, f"expected an equal export or a refusal, got: {refusal}"
        pool.run("disk", "import", "imported", increment_path, *HOST_OPTION)
        expected, labels = count_labels(uri), count_labels(pool.attach_disk("imported"))
        return labels != expected, f"expected the imported blocks {expected}, got {labels}"


run_script(main)
