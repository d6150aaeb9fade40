#!/usr/bin/python3
"""S1, N3: a thin disk holds scattered data, as a file system has after fstrim. Its export is
imported, and so is a fully allocated raw copy, as `dd` from a logical volume makes it. Neither disk
may take more than 1.5 times the space of the original.

With --control, the data is contiguous.
"""

import os
import random

from field_steps import KIB, MIB, export_snapshot, import_image, open_export, read_detached_disk
from local_pool import LocalPool, run_script

DISK_BYTES, FILE_BYTES, FILE_COUNT = 256 * MIB, 32 * KIB, 512


def main(is_control):
    generator = random.Random(1)
    with LocalPool(server_size="1G", server_iops=0) as pool:
        contents = bytearray(DISK_BYTES)
        handle = open_export(pool.create_attached_disk("original", DISK_BYTES))
        indexes = (
            range(FILE_COUNT)
            if is_control
            else generator.sample(range(DISK_BYTES // FILE_BYTES), FILE_COUNT)
        )
        for offset in (index * FILE_BYTES for index in indexes):
            contents[offset : offset + FILE_BYTES] = os.urandom(FILE_BYTES)
            handle.pwrite(bytes(contents[offset : offset + FILE_BYTES]), offset)
        pool.run("snapshot", "create", "original@1")
        export_snapshot(pool, "original@1", pool.root / "backup.qcow2")
        import_image(pool, "from-export", pool.root / "backup.qcow2")
        (pool.root / "volume.raw").write_bytes(contents)
        import_image(pool, "from-raw", pool.root / "volume.raw", "--format", "raw")
        names = ["original", "from-export", "from-raw"]
        used_mib = {
            name: round(pool.get_json("disk", "show", name)["used_bytes"] / MIB, 1)
            for name in names
        }
        wrong_names = [name for name in names[1:] if read_detached_disk(pool, name) != contents]
        has_bug = bool(wrong_names) or max(used_mib.values()) > 1.5 * used_mib["original"]
        return (
            has_bug,
            f"expected about equal space, got {used_mib} MiB; disks that differ: {wrong_names}",
        )


run_script(main)
