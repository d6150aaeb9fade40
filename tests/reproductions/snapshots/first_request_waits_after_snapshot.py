#!/usr/bin/python3
"""The first requests of a limited disk wait 5 s if it had a snapshot before its first attachment.

docs/limits.md gives waits of seconds only after a failure. A server's session seals the snapshot,
and the first owner waits for that session as for a failed host. Without a limit, it waits 2 s.
Release 0.3.0 has no such wait.

--program PATH runs another release.
--control leaves out the snapshot.
"""

import time

from local_pool import BLOCK_BYTES, LocalPool, connect_nbd, create_block, get_option, run_script

MAX_WAIT_SECONDS = 1.5
# Longer than a limit's window and every lease.
IDLE_SECONDS = 10


def main(is_control):
    with LocalPool("pool.group_count=48", program=get_option("--program", "flowdisk")) as pool:
        pool.run("disk", "create", "db", "--size=8M", "--limit=1000")
        if not is_control:
            pool.run("snapshot", "create", "db@initial")
        time.sleep(IDLE_SECONDS)
        start_time = time.monotonic()
        handle = connect_nbd(pool.attach_disk("db"))
        handle.pread(BLOCK_BYTES, 0)
        handle.pwrite(create_block("first"), 0)
        wait_seconds = time.monotonic() - start_time
        return wait_seconds > MAX_WAIT_SECONDS, (
            f"expected a read and a write within {MAX_WAIT_SECONDS} s of the attachment, "
            f"got {wait_seconds:.1f} s"
        )


run_script(main)
