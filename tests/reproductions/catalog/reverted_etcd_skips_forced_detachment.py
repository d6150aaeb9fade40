#!/usr/bin/python3
"""D10: `disk detach --force` fences the former host, or fails, after etcd returns to a snapshot.

After the snapshot, the manager restarts once, and another disk is attached and detached 20 times.
The leader on the reverted etcd has the same epoch, and its sequences are below the servers' cursor
in the revocations. host-0 is paused during the forced detachment. Its client then writes while
no manager runs, and another host reads the disk.

A manager that refuses to lead passes. --control restarts etcd with its current data.
"""

import shutil
import time

import nbd
from catalog_steps import DISK_SIZE, OFFSETS, count_labels, detach_disk, write_blocks
from local_pool import LocalPool, connect_nbd, create_block, poll_requests, run_script, start_write


def count_acknowledged_writes(handle, cookies):
    acknowledged_count = 0
    for cookie in cookies:
        try:
            acknowledged_count += handle.aio_command_completed(cookie)
        except nbd.Error:
            pass
    return acknowledged_count


def main(is_control):
    with LocalPool(server_iops=0, hosts=2) as pool:
        uri = pool.create_attached_disk("vm", DISK_SIZE)
        write_blocks(uri, "old")
        handle = connect_nbd(uri)
        etcd_directory, snapshot_path = pool.directory / "state/etcd-0/etcd", pool.root / "snapshot"
        pool.control("pause", "etcd-0")
        shutil.copytree(etcd_directory, snapshot_path)
        pool.control("resume", "etcd-0")
        pool.control("stop", "manager-0")
        pool.control("start", "manager-0")
        pool.wait_until_ready()
        pool.run("disk", "create", "other", "--size", DISK_SIZE)
        for _ in range(20):
            pool.attach_disk("other")
            detach_disk(pool, "other")
        time.sleep(2)

        pool.control("stop", "manager-0", "etcd-0")
        pool.control("pause", "host-0")
        if not is_control:
            shutil.rmtree(etcd_directory)
            shutil.copytree(snapshot_path, etcd_directory)
        pool.control("start", "etcd-0", "manager-0")
        time.sleep(8)
        result = pool.run("disk", "detach", "vm", "--force", check=False)
        if result.returncode != 0:
            return is_control, f"expected a fence or a refusal, got: {result.stderr.strip()}"
        # Only the servers can then refuse the former host.
        pool.control("stop", "manager-0")
        pool.control("resume", "host-0")
        time.sleep(3)
        try:
            cookies = [start_write(handle, create_block("fenced"), offset) for offset in OFFSETS]
            poll_requests(handle, 5)
            acknowledged_count = count_acknowledged_writes(handle, cookies)
        except nbd.Error:
            acknowledged_count = 0
        pool.control("start", "manager-0")
        pool.wait_until_ready()
        attachment = pool.run("disk", "attach", "vm", "--host", "host-1", check=False)
        labels = attachment.stderr.strip() or count_labels(attachment.stdout.strip())
        return acknowledged_count > 0, (
            f"expected no write after the forced detachment, got {acknowledged_count} acknowledged "
            f"ones; the next attachment got {labels}"
        )


run_script(main)
