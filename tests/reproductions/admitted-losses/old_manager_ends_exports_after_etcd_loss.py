#!/usr/bin/python3
"""A manager of commit 6332a21 with an empty etcd ends the exports of upgraded hosts (D14).

Servers and hosts run the new release, and the manager does not. etcd loses its data, and one server
gets a blank device. The manager creates a new pool, and sends pool id 0, which matches every pool.

--control upgrades the manager too.
"""

import os
import time

import nbd

from local_pool import LocalPool, connect_nbd, create_block, run_script


def main(is_control):
    old_program = os.environ["FLOWDISK_6332A21"]
    with LocalPool(program=old_program) as pool:
        pool.program = "flowdisk"
        for name in ["host-0", *pool.servers, "coordinator-0"]:
            pool.control("stop", name)
            pool.control("start", name)
            pool.wait_until_ready()
        uri = pool.create_attached_disk("vm", "4M")
        connect_nbd(uri).pwrite(create_block("data"), 0)
        pool.control("stop", "manager-0")
        pool.erase_etcd()
        pool.control("wipe", "server-2")
        pool.control("start", "server-2")
        pool.program = "flowdisk" if is_control else old_program
        pool.control("start", "manager-0")
        time.sleep(35)
        try:
            connect_nbd(uri).shutdown()
        except nbd.Error as error:
            return True, f"expected the host to keep its export, got {error.errno} from its socket"
        return False, "expected the host to keep its export, got a connection"


run_script(main)
