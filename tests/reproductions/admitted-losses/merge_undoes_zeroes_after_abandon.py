#!/usr/bin/python3
"""After an accepted loss, a merge with an old copy replaces acknowledged zeros (B1, B2, A7).

server-1 is drained and stopped with its copy. Both members are lost and abandoned, and the range is
zeroed. server-1 later becomes the substitute of a failed member. The other member fails during
that rebuild, the first one returns, and the merge takes the old copy for the newest version.

--skip-zeroing only reads the zeros that the loss has left.
--control lets the rebuild end before the second failure.
"""

import sys
import time

from local_pool import MIB, LocalPool, SetupError, reconnect_nbd, run_script, wait_until

ZEROED_OFFSET = 48 * MIB


def list_members(pool):
    return [server["name"] for server in pool.get_json("server", "list") if server["group_count"]]


def main(is_control):
    with LocalPool("pool.group_count=1", servers=5, server_iops=1000) as pool:
        handle = reconnect_nbd(pool.create_attached_disk("vm", "64M"))
        handle.pwrite(b"A" * MIB, ZEROED_OFFSET)
        time.sleep(3)
        handle.shutdown()
        pool.run("disk", "detach", "vm", "--force")
        pool.run("server", "drain", "server-1", "--wait")
        pool.control("stop", "server-1")
        lost_servers, process_ids = list_members(pool), pool.get_process_ids()
        pool.crash_nodes({server: process_ids[server] for server in lost_servers})
        wait_until(lambda: pool.get_status()["servers_up"] == 2, "the evictions")
        for server in lost_servers:
            pool.run("server", "abandon", server, "--accept-data-loss")
        pool.wait_for_rebuild(2)

        handle = reconnect_nbd(pool.attach_disk("vm"))
        if "--skip-zeroing" not in sys.argv:
            handle.zero(MIB, ZEROED_OFFSET)
        # These extents keep the rebuild from reaching ZEROED_OFFSET for several seconds.
        for offset in range(0, ZEROED_OFFSET, 8192):
            handle.pwrite(b"B" * 4096, offset)
        if any(handle.pread(MIB, ZEROED_OFFSET)):
            raise SetupError("the range does not read as zeros after the write-zeroes")
        first_member, second_member = list_members(pool)
        pool.control("start", "server-1")
        wait_until(lambda: pool.get_status()["servers_up"] == 3, "the join of server-1")
        pool.control("kill", first_member)
        handle.pwrite(b"B" * 4096, 0)
        if is_control:
            pool.wait_for_rebuild(2)
        pool.control("kill", second_member)
        pool.control("start", first_member)
        time.sleep(3)
        pool.wait_for_rebuild(2)
        pool.control("start", second_member)
        pool.wait_until_ready()
        old_bytes = handle.pread(MIB, ZEROED_OFFSET).count(b"A")
        print(pool.run("status").stdout)
        return old_bytes > 0, f"expected only zeros, got {old_bytes} bytes of old data"


run_script(main)
