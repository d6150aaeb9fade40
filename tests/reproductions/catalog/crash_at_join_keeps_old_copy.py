#!/usr/bin/python3
"""B1, U3: after a loss that release 88abd4d accepted, no old copy replaces acknowledged zeros.

server-1 is drained and stopped with its copy. Both members are lost and abandoned, the range is
zeroed, and the pool is upgraded. A member fails, so server-1 is a substitute from its join on. Its
first commit fails with a write error, which stops it, and it starts again. The other member fails
during the rebuild, and the first one returns.

--control leaves the write error out.
"""

import os
import struct
import time

from local_pool import MIB, LocalPool, SetupError, reconnect_nbd, run_script, wait_until

OLD_PROGRAM = os.environ["FLOWDISK_SOURCE"] + "/build/release-88abd4d/flowdisk"
ZEROED_OFFSET = 48 * MIB


def list_members(pool):
    return [server["name"] for server in pool.get_json("server", "list") if server["group_count"]]


def accept_loss(pool):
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


def start_with_write_error(pool, server):
    """A file size limit of one segment fails each commit, but no read and no capacity probe."""
    with open(pool.get_device_path(server), "rb") as device:
        (segment_bytes,) = struct.unpack("<I", os.pread(device.fileno(), 4, 32))
    prefix = ("sh", "-c", f'trap "" XFSZ; exec prlimit --fsize={segment_bytes} "$@"', "sh")
    pool.control("start", server, prefix=prefix, check=False)
    wait_until(lambda: server not in pool.get_process_ids(), f"{server} exits", 20)
    print(*pool.read_log(server).splitlines()[-5:], sep="\n")


def main(is_control):
    with LocalPool("pool.group_count=1", servers=5, server_iops=1000, program=OLD_PROGRAM) as pool:
        accept_loss(pool)
        uri = pool.attach_disk("vm")
        handle = reconnect_nbd(uri)
        handle.zero(MIB, ZEROED_OFFSET)
        # These extents keep the rebuild from reaching ZEROED_OFFSET for several seconds.
        for offset in range(0, ZEROED_OFFSET, 8192):
            handle.pwrite(b"B" * 4096, offset)
        handle.shutdown()
        first_member, second_member = list_members(pool)
        pool.program = "flowdisk"
        for node in ["etcd-0", "manager-0", "coordinator-0", first_member, second_member, "host-0"]:
            pool.control("stop", node)
            pool.control("start", node)
            time.sleep(3)
            pool.wait_for_rebuild(2)
        handle = reconnect_nbd(uri)
        if any(handle.pread(MIB, ZEROED_OFFSET)):
            raise SetupError("the range does not read as zeros after the upgrade")

        pool.control("kill", first_member)
        wait_until(lambda: pool.get_status()["servers_up"] == 1, "the eviction")
        if not is_control:
            start_with_write_error(pool, "server-1")
        pool.control("start", "server-1")
        handle.pwrite(b"B" * 4096, 0)
        pool.control("kill", second_member)
        pool.control("start", first_member)
        time.sleep(3)
        pool.wait_for_rebuild(2)
        pool.control("start", second_member)
        pool.wait_until_ready()
        old_bytes = handle.pread(MIB, ZEROED_OFFSET).count(b"A")
        return old_bytes > 0, f"expected only zeros, got {old_bytes} bytes of old data"


run_script(main)
