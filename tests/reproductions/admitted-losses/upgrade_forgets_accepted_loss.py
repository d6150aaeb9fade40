#!/usr/bin/python3
"""After a loss that release 88abd4d accepted, an old copy replaces acknowledged zeros (B1, U1).

server-1 is drained and stopped with its copy. Both members are lost and abandoned, and the range is
zeroed. The pool is upgraded, and server-1 is undrained. No server fails after the loss.

--control leaves the upgrade out.
"""

import os
import time

from local_pool import MIB, LocalPool, SetupError, reconnect_nbd, run_script, wait_until

OLD_PROGRAM = os.environ["FLOWDISK_SOURCE"] + "/build/release-88abd4d/flowdisk"


def main(is_control):
    with LocalPool("pool.group_count=1", servers=5, program=OLD_PROGRAM) as pool:
        handle = reconnect_nbd(pool.create_attached_disk("vm", "64M"))
        handle.pwrite(b"A" * MIB, 0)
        time.sleep(3)
        handle.shutdown()
        pool.run("disk", "detach", "vm", "--force")
        pool.run("server", "drain", "server-1", "--wait")
        pool.control("stop", "server-1")
        lost_servers = [
            server["name"] for server in pool.get_json("server", "list") if server["group_count"]
        ]
        process_ids = pool.get_process_ids()
        pool.crash_nodes({server: process_ids[server] for server in lost_servers})
        wait_until(lambda: pool.get_status()["servers_up"] == 2, "the evictions")
        for server in lost_servers:
            pool.run("server", "abandon", server, "--accept-data-loss")
        pool.wait_for_rebuild(2)

        uri = pool.attach_disk("vm")
        handle = reconnect_nbd(uri)
        handle.zero(MIB, 0)
        if any(handle.pread(MIB, 0)):
            raise SetupError("the range does not read as zeros after the write-zeroes")
        members = sorted(set(pool.servers) - {"server-1", *lost_servers})
        if not is_control:
            pool.program = "flowdisk"
        for node in ["etcd-0", "manager-0", "coordinator-0", *members, "host-0"]:
            pool.control("stop", node)
            pool.control("start", node)
            time.sleep(3)
            pool.wait_for_rebuild(2)
        pool.control("start", "server-1")
        pool.run("server", "undrain", "server-1")
        # The pool's only group moves to server-1.
        pool.run("server", "drain", members[0], "--wait")
        pool.wait_until_ready()
        old_bytes = reconnect_nbd(uri).pread(MIB, 0).count(b"A")
        print(pool.run("status").stdout)
        return old_bytes > 0, f"expected only zeros, got {old_bytes} bytes of old data"


run_script(main)
