#!/usr/bin/python3
"""S12, S7: a written disk with reserved space, a thick volume of 60% of the pool, is deleted
without --purge, as the Cinder driver deletes every volume. An equal disk is then created. That must
succeed within 40 s, or its refusal must name the deleted disks.

With --control, the first disk is purged.
"""

import os

from field_steps import MIB, log_message, open_export
from local_pool import LocalPool, poll_until, run_script


def main(is_control):
    with LocalPool(servers=4, server_size="256M", server_iops=0) as pool:
        disk_bytes = int(0.6 * pool.get_status()["free_bytes"] / 2) // MIB * MIB
        pool.run("disk", "create", "old", "--size", disk_bytes, "--reserve-space")
        handle = open_export(pool.attach_disk("old"))
        for offset in range(0, disk_bytes, MIB):
            handle.pwrite(os.urandom(MIB), offset)
        handle.shutdown()
        pool.run("disk", "detach", "old")
        pool.run("disk", "delete", "old", *(["--purge"] if is_control else []))
        messages = []

        def create_disk():
            result = pool.run(
                "disk", "create", "new", "--size", disk_bytes, "--reserve-space", check=False
            )
            messages.append(result.stderr.strip())
            return result.returncode == 0

        is_created = poll_until(create_disk, 40)
        log_message(pool.run("status").stdout)
        has_bug = not is_created and "deleted" not in messages[-1]
        return has_bug, (
            f"expected a disk of {disk_bytes // MIB} MiB in a pool without disks, or a refusal "
            f"that names the deleted one; got {'the disk' if is_created else repr(messages[-1])}"
        )


run_script(main)
