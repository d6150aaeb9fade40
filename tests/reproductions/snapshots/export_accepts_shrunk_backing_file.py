#!/usr/bin/python3
"""An incremental export succeeds on a backing file that `qemu-img` has changed (N13).

docs/snapshots.md says that `export --backing` refuses a chain in which a file "was changed through
QEMU". The full export is shrunk and grown to its former size, which discards data and marks no
bitmap. The next export has status 0, but no import accepts it.

--variant snapshot: the change is `qemu-img snapshot -c`, which keeps the contents.
--control leaves the backing file unchanged.
"""

import subprocess

from local_pool import MIB, LocalPool, connect_nbd, create_block, get_option, run_script


def main(is_control):
    with LocalPool() as pool:
        full_path, increment_path = pool.root / "full.qcow2", pool.root / "increment.qcow2"
        handle = connect_nbd(pool.create_attached_disk("db", "4M"))
        handle.pwrite(create_block("monday"), 2 * MIB)
        pool.run("snapshot", "create", "db@monday")
        pool.run("snapshot", "export", "db@monday", full_path, "--host=host-0")
        handle.pwrite(create_block("tuesday"), 0)
        pool.run("snapshot", "create", "db@tuesday")
        changes = {
            "shrink": [["resize", "--shrink", full_path, "1M"], ["resize", full_path, "4M"]],
            "snapshot": [["snapshot", "-c", "internal", full_path]],
        }
        for arguments in [] if is_control else changes[get_option("--variant", "shrink")]:
            subprocess.run(["qemu-img", *arguments], check=True, capture_output=True)
        options = ["--host=host-0", "--backing", full_path]
        result = pool.run("snapshot", "export", "db@tuesday", increment_path, *options, check=False)
        if result.returncode != 0:
            return is_control, f"the export was refused: {result.stderr.strip()}"
        result = pool.run("disk", "import", "copy", increment_path, "--host=host-0", check=False)
        return (
            result.returncode != 0,
            f"the export succeeded; import status {result.returncode} {result.stderr.strip()}",
        )


run_script(main)
