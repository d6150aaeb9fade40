#!/usr/bin/python3
"""A metadata restore ends the running migration of a disk that was once recovered (O25, O27).

The disk migrates, and is deleted and recovered, which resets its migration epoch. The servers keep
the higher one. During its next migration, the metadata are backed up and restored.

--control leaves out the deletion and the recovery.
"""

import time

import nbd
from local_pool import LocalPool, connect_nbd, create_block, read_label, run_script


def main(is_control):
    with LocalPool(hosts=2) as pool:
        pool.create_attached_disk("vm", "4M")
        pool.attach_disk("vm", "host-1", "--migrate")
        pool.run("disk", "detach", "vm", "--host", "host-0")
        pool.run("disk", "detach", "vm")
        time.sleep(2)  # The servers store a revocation within a second.
        if not is_control:
            pool.run("disk", "delete", "vm")
            pool.run("disk", "recover", "vm")
        source = connect_nbd(pool.attach_disk("vm", "host-0"))
        source.pwrite(create_block("data"), 0)
        destination = connect_nbd(pool.attach_disk("vm", "host-1", "--migrate"))
        time.sleep(2)
        backup_path = pool.root / "backup"
        pool.run("metadata", "backup", backup_path)
        pool.control("kill", "manager-0")
        pool.erase_etcd()
        pool.run("metadata", "restore", backup_path)
        pool.control("start", "manager-0")
        pool.wait_until_ready()
        time.sleep(5)
        try:
            label = read_label(destination)
        except nbd.Error as error:
            label = error.string
        return label != "data", f"expected the destination to read 'data', got '{label}'"


run_script(main)
