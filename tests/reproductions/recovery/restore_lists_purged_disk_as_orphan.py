#!/usr/bin/python3
"""A disk that was purged while one server was down returns as an orphan after a restore. Its
recovery succeeds, and every read fails (O27, O29).

--control keeps the server running.
"""

import time

from local_pool import STRIPE_BYTES, LocalPool, connect_nbd, create_block, read_label, run_script
from restore_steps import back_up_metadata, restore_metadata


def main(is_control):
    with LocalPool() as pool:
        handle = connect_nbd(pool.create_attached_disk("db", "4M"))
        for index in range(48):
            handle.pwrite(create_block("db"), index * STRIPE_BYTES)
        handle.shutdown()
        pool.run("disk", "detach", "db")
        pool.run("disk", "delete", "db")
        backup_path = back_up_metadata(pool)
        if not is_control:
            pool.control("kill", "server-2")
        pool.run("disk", "purge", "db")
        time.sleep(3)
        pool.control("kill", "manager-0", "etcd-0")
        pool.control("start", "server-2")
        restore_metadata(pool, backup_path)
        pool.wait_until_ready()
        time.sleep(5)
        orphans = pool.get_json("orphan", "list")
        if not orphans:
            return False, "expected no orphan, got none"
        pool.run("orphan", "recover", orphans[0]["id"], "db", "--size", "4M")
        result = pool.run("disk", "attach", "db", "--host", "host-0", check=False)
        outcome = result.stderr.strip() or read_label(connect_nbd(result.stdout.strip()))
        return True, f"expected no orphan, got {orphans}; a read after its recovery: {outcome}"


run_script(main)
