#!/usr/bin/python3
"""N7: `orphan delete` refuses an orphan from which a clone descends, also before all scans end.

After the metadata backup, `golden` is created and gets a snapshot. server-0 stops, and `vm` is
cloned, written and detached. server-0 starts for the restore, which needs every server. The other
servers are paused when the manager starts, so the list of orphans has only `golden`, which the
operator deletes.

--control deletes it after every server has reported.
"""

import os
import signal
import time

from catalog_steps import (
    DISK_SIZE,
    OFFSETS,
    attach_and_count_labels,
    back_up_metadata,
    detach_disk,
    run_until_success,
    write_blocks,
)
from local_pool import LocalPool, poll_until, run_script, wait_until


def main(is_control):
    with LocalPool(server_iops=0) as pool:
        back_up_metadata(pool)
        write_blocks(pool.create_attached_disk("golden", DISK_SIZE), "golden")
        detach_disk(pool, "golden")
        pool.run("snapshot", "create", "golden@release")
        time.sleep(2)
        pool.control("kill", "server-0")
        pool.run("disk", "create", "vm", "--from", "golden@release")
        write_blocks(pool.attach_disk("vm"), "vm", OFFSETS[::2])
        detach_disk(pool, "vm")
        ids = {disk["name"]: disk["id"] for disk in pool.get_json("disk", "list")}
        time.sleep(2)

        pool.control("stop", "manager-0")
        pool.erase_etcd()
        pool.control("start", "server-0")
        process_ids = pool.get_process_ids()
        pool.run("metadata", "restore", pool.root / "metadata.json")
        for server in [] if is_control else pool.servers[1:]:
            os.kill(process_ids[server], signal.SIGSTOP)
        pool.control("start", "manager-0")
        if is_control:
            pool.wait_until_ready()
        print(wait_until(lambda: pool.get_json("orphan", "list"), "server-0 reports an orphan"))
        arguments = ("orphan", "delete", ids["golden"])
        is_deleted = poll_until(lambda: pool.run(*arguments, check=False).returncode == 0, 3)
        print("deleted" if is_deleted else pool.run(*arguments, check=False).stderr.strip())
        for server in pool.servers[1:]:
            os.kill(process_ids[server], signal.SIGCONT)
        pool.wait_until_ready()
        run_until_success(pool, "orphan", "recover", ids["vm"], "vm", "--size", DISK_SIZE)
        labels = attach_and_count_labels(pool, "vm")
        expected = {"vm": len(OFFSETS) // 2, "golden": len(OFFSETS) // 2}
        return labels != expected, f"expected the blocks {expected}, got {labels}"


run_script(main)
