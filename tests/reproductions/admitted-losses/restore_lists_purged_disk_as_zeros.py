#!/usr/bin/python3
"""After a restore, a purged disk is listed again and reads as zeros, in place of its successor
(O27).

After the backup, disk `db` is purged, and a new `db` is created and written. The site loses power
and etcd's data. After the documented restore, `db` is the purged disk: it attaches and reads as
zeros without an error.

--control keeps the servers running, so that they remember the purge.
"""

import time

from local_pool import LocalPool, connect_nbd, create_block, read_label, run_script


def create_written_disk(pool, label):
    handle = connect_nbd(pool.create_attached_disk("db", "4M"))
    handle.pwrite(create_block(label), 0)
    handle.shutdown()
    pool.run("disk", "detach", "db")


def main(is_control):
    with LocalPool() as pool:
        backup_path = pool.root / "metadata.json"
        create_written_disk(pool, "first")
        pool.run("metadata", "backup", backup_path)
        pool.run("disk", "delete", "db", "--purge")
        create_written_disk(pool, "second")
        time.sleep(5)
        pool.control("kill", "manager-0", "etcd-0", *([] if is_control else pool.servers))
        pool.control("start", *pool.servers)
        pool.erase_etcd()
        pool.run("metadata", "restore", backup_path)
        pool.control("start", "manager-0")
        pool.wait_until_ready()
        time.sleep(5)
        print("problems:", pool.get_status()["problems"])
        result = pool.run("disk", "attach", "db", "--host", "host-0", check=False)
        label = (
            read_label(connect_nbd(result.stdout.strip()))
            if result.returncode == 0
            else result.stderr.strip()
        )
        return label == "zeros", f"expected 'second' or a refusal, got '{label}'"


run_script(main)
