#!/usr/bin/python3
"""Replacing one server's device with a larger one makes a half-empty pool full.

Three servers of 256 MiB are 46% full; new data is accepted up to 63%. The device of one server is
replaced with a blank one of 1 GiB, by the documented procedure. Every server applies one pool-wide
share to its own capacity, and that share falls to 32%. Writes then fail with ENOSPC, also after
the rebalancing, and the deleted disks are purged although their retention has a day left.

--control replaces the device with one of the same size. --factor N sets the new device's size.
"""

import errno
import time

import nbd
from local_pool import connect_nbd, get_option, run_script
from store_pool import MIB, LocalPool, write_chunks

SERVER_BYTES = 256 * MIB


def print_space(pool, label):
    status = pool.get_json("status")
    sizes = {key: status[key] // MIB for key in ("capacity_bytes", "used_bytes", "free_bytes")}
    print(f"{label}: MiB {sizes}, has_rebuild_space {status['has_rebuild_space']}", flush=True)


def main(is_control):
    factor = 1 if is_control else get_option("--factor", 4)
    chunk_count = int(get_option("--data-mib", 124))
    with LocalPool(servers=3, server_size=SERVER_BYTES, server_iops=10000) as pool:
        handle = connect_nbd(pool.create_attached_disk("deleted", "64M"))
        write_chunks(handle, 0, 2)
        handle.shutdown()
        pool.run("disk", "detach", "deleted", "--force")
        pool.run("disk", "delete", "deleted")
        handle = connect_nbd(pool.create_attached_disk("vm", "1G"))
        write_chunks(handle, 0, chunk_count)
        time.sleep(3)
        print_space(pool, "before the replacement")

        pool.control("wipe", "server-2")
        pool.wait_for_rebuild(servers_up=2)
        pool.set_server_size("server-2", int(factor * SERVER_BYTES))
        pool.control("up")

        failed_indexes = []
        write_count = 300
        for index in range(write_count):
            try:
                handle.pwrite(b"x" * 4096, 512 * MIB + index * 65536)
            except nbd.Error as error:
                if error.errnum != errno.ENOSPC:
                    raise
                failed_indexes.append(index)
            time.sleep(0.15)
        print_space(pool, "45 s after the replacement")
        for event in pool.get_json("event", "list", "--disk", "deleted"):
            print("event:", event.get("message"))
        is_recoverable = pool.run("disk", "recover", "deleted", check=False).returncode == 0
        return (
            bool(failed_indexes) or not is_recoverable,
            (
                "expected 0 writes with ENOSPC and a recoverable deleted disk, got "
                f"{len(failed_indexes)} of {write_count} with ENOSPC (last index "
                f"{failed_indexes[-1] if failed_indexes else None}), recoverable: {is_recoverable}"
            ),
        )


run_script(main)
