#!/usr/bin/python3
"""After a metadata restore, a hook key attaches a disk that another host used last (X3, X4).

docs/security.md lets a hook attach a disk without a domain's UUID only if the disk "was there last
and was detached without force". The backup names host-0 as the previous host. After the backup,
host-1 writes to the disk and is detached. The restore ends that attachment, but keeps the previous
host, so the hook of host-0 reads and overwrites the data of host-1.

--variant attached: the disk is attached to host-1 at the time of the backup.
--variant forced: the later attachment is on host-0, and an admin ends it by force.
--control leaves out the restore.
"""

import time

from catalog_steps import (
    back_up_metadata,
    detach_disk,
    restore_metadata,
    start_manager,
    write_blocks,
)
from local_pool import LocalPool, connect_nbd, get_option, read_label, run_script


def main(is_control):
    variant = get_option("--variant", "detached")
    with LocalPool("pool.group_count=48", "libvirt_hook=true", hosts=2) as pool:
        write_blocks(pool.create_attached_disk("payments", "4M"), "first", [0])
        detach_disk(pool, "payments")
        if variant == "attached":
            pool.attach_disk("payments", "host-1")
        back_up_metadata(pool)
        later_host = "host-0" if variant == "forced" else "host-1"
        write_blocks(pool.attach_disk("payments", later_host), "later", [0])
        if variant == "forced":
            pool.run("disk", "detach", "payments", "--force")
        else:
            detach_disk(pool, "payments")
        # The servers store a revocation within a second.
        time.sleep(2)
        if not is_control:
            restore_metadata(pool)
            start_manager(pool)
        config = pool.directory / "hooks/host-0/client.toml"
        result = pool.run(
            "disk", "attach", "payments", "--host=host-0", "--config", config, check=False
        )
        if result.returncode != 0:
            return False, f"expected a refusal, got: {result.stderr.strip()}"
        label = read_label(connect_nbd(result.stdout.strip()))
        return True, f"expected a refusal, got an export that read '{label}'"


run_script(main)
