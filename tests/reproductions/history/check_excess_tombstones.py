#!/usr/bin/python3
"""Scattered trims take a store of format 2 above 1% of tombstones, which it then merges (B1, N1).

The pool restarts without one server, so that every trim stores a tombstone. The disk, and with
--snapshot its snapshot, are compared with a model before and after that server's return, and
without each server in turn. Options: --seed N. --control trims nothing.
"""

import random
import sys

from local_pool import MIB, LocalPool, connect_nbd, get_option, reconnect_nbd, run_script

DISK_BYTES, SECTOR_BYTES, TRIM_COUNT = 16 * MIB, 512, 12_000


def main(is_control: bool) -> tuple[bool, str]:
    rng = random.Random(get_option("--seed", 1))
    with LocalPool("pool.group_count=3", server_iops=0, server_size="32M") as pool:
        uri, contents = pool.create_attached_disk("vm", DISK_BYTES), bytearray(DISK_BYTES)
        handle = connect_nbd(uri)
        # Data, holes, and data again: a merge may span only the holes.
        for offset in rng.sample(range(0, DISK_BYTES, 4096), 1500):
            contents[offset : offset + 4096] = data = rng.randbytes(4096)
            handle.pwrite(data, offset)
        expected_contents = {uri: contents}
        if "--snapshot" in sys.argv:
            pool.run("snapshot", "create", "vm@first")
            result = pool.run("snapshot", "attach", "vm@first", "--host", "host-0")
            expected_contents[result.stdout.strip()] = bytearray(contents)
        process_ids = pool.get_process_ids()
        pool.crash_nodes({server: process_ids[server] for server in pool.servers})
        pool.control("start", *pool.servers[1:])
        handle = reconnect_nbd(uri)
        for offset in rng.sample(range(0, DISK_BYTES, SECTOR_BYTES), TRIM_COUNT * (not is_control)):
            handle.trim(SECTOR_BYTES, offset)
            contents[offset : offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)

        def compare_contents() -> bool:
            return all(
                connect_nbd(name).pread(DISK_BYTES, 0) == expected
                for name, expected in expected_contents.items()
            )

        results = [compare_contents()]
        pool.control("start", pool.servers[0])
        for server in pool.servers:
            pool.wait_until_ready()
            pool.control("stop", "--planned", server)
            results.append(compare_contents())
            pool.control("start", server)
        return not all(results), f"expected equal contents at each comparison, got {results}"


run_script(main)
