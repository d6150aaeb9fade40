#!/usr/bin/python3
"""An incremental export succeeds although its chain cannot be opened (N3).

Each backup goes to a directory of its own, named by its time. The export names its backing file
`./../DIRECTORY/db.qcow2`. QEMU appends such a name to the overlay's path without normalizing it, so
the path grows with each file of the chain until it exceeds PATH_MAX. The script exports until that
fails, at most 200 times, and then imports the last export that has succeeded.

--control writes all files to one directory.
"""

from local_pool import LocalPool, connect_nbd, create_block, read_label, run_script

MAX_EXPORT_COUNT = 200


def main(is_control):
    with LocalPool("pool.group_count=12") as pool:
        disk = connect_nbd(pool.create_attached_disk("db", "1M"))
        paths = []
        for index in range(MAX_EXPORT_COUNT):
            name = f"2027-01-{1 + index // 24:02}T{index % 24:02}:00:00+00:00"
            path = pool.root / "backups" / (f"{name}.qcow2" if is_control else f"{name}/db.qcow2")
            path.parent.mkdir(parents=True, exist_ok=True)
            disk.pwrite(create_block(index), 0)
            pool.run("snapshot", "create", f"db@{index}")
            options = ["--host=host-0", *(["--backing", paths[-1]] if paths else [])]
            if pool.run(
                "snapshot", "export", f"db@{index}", path, *options, check=False
            ).returncode:
                break
            paths.append(path)
        result = pool.run("disk", "import", "restored", paths[-1], "--host=host-0", check=False)
        if result.returncode != 0:
            message = result.stderr.strip()
            return True, (
                f"expected an import of export {len(paths)}, which had succeeded, got a line of"
                f" {len(message)} bytes: {message[:70]} ... {message[-40:]}"
            )
        label = read_label(connect_nbd(pool.attach_disk("restored")))
        return label != str(len(paths) - 1), f"expected block {len(paths) - 1}, got {label}"


run_script(main)
