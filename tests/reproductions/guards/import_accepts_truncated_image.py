#!/usr/bin/python3
"""`disk import` of a truncated qcow2 file succeeds, and the disk has zeros for the rest (N3, N4).

The file is that of `qemu-img convert`, as after an interrupted download, or as docs/snapshots.md
makes one file of a chain. Its L2 table maps clusters beyond the end of the file, and
`qemu-img check` reports them. --marked imports a whole file with the header's corrupt bit instead.

--control leaves the file whole.
"""

import os
import subprocess
import sys

from local_pool import MIB, LocalPool, connect_nbd, run_script

INCOMPATIBLE_FEATURES_LOW_BYTE = 79
CORRUPT_BIT = 2


def main(is_control):
    with LocalPool("pool.group_count=12") as pool:
        contents = os.urandom(8 * MIB)
        raw_path, image = pool.root / "disk.raw", pool.root / "disk.qcow2"
        raw_path.write_bytes(contents)
        subprocess.run(["qemu-img", "convert", "-O", "qcow2", raw_path, image], check=True)
        is_marked = "--marked" in sys.argv
        if is_marked and not is_control:
            with open(image, "r+b") as file:
                os.pwrite(file.fileno(), bytes([CORRUPT_BIT]), INCOMPATIBLE_FEATURES_LOW_BYTE)
        elif not is_control:
            os.truncate(image, image.stat().st_size // 2)
        result = pool.run("disk", "import", "db", image, "--host=host-0", check=False)
        if result.returncode != 0:
            return (
                is_control,
                f"expected a refusal only of a damaged file, got: {result.stderr.strip()}",
            )
        disk = connect_nbd(pool.attach_disk("db")).pread(len(contents), 0)
        wrong_count = sum(
            disk[offset : offset + 512] != contents[offset : offset + 512]
            for offset in range(0, len(contents), 512)
        )
        return (
            wrong_count > 0 or (is_marked and not is_control and not result.stderr),
            "expected a refusal only of a damaged file, got status 0, the message "
            f"{result.stderr!r} and {wrong_count} wrong sectors of {len(contents) // 512}",
        )


run_script(main)
