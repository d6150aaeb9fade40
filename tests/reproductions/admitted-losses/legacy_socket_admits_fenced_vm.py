#!/usr/bin/python3
"""Before `upgrade finalize`, a fenced VM reads and overwrites a later attachment (B2, D10).

A pool of release 0.1.0 is upgraded through 0.2.1. Attachments made afterwards still get NAME.sock.
A VM's disk is detached by force and deleted, and a new disk of that name is attached to the same
host. The old QEMU reconnects to it. With --return, the same disk is forced to another host and then
returns.

--control runs `upgrade finalize` first.
"""

import os
import sys

from local_pool import LocalPool, QemuClient, connect_nbd, run_script


def main(is_control):
    with LocalPool(program=os.environ["FLOWDISK_6332A21"], hosts=2) as pool:
        for pool.program in (os.environ["FLOWDISK_RELEASED_PROGRAM"], "flowdisk"):
            for name in ["etcd-0", "manager-0", "coordinator-0", *pool.servers, "host-0", "host-1"]:
                pool.control("stop", name)
                pool.control("start", name)
                pool.wait_until_ready()
        if is_control:
            pool.run("upgrade", "finalize")
        print("problems:", pool.get_status()["problems"])
        fenced_client = QemuClient(pool, pool.create_attached_disk("vm", "4M"))
        fenced_client.execute_command("write -P 1 0 512")
        if "--return" in sys.argv:
            uri = pool.attach_disk("vm", "host-1", "--force")
        else:
            pool.run("disk", "detach", "vm", "--force")
            result = pool.run("disk", "delete", "vm")
            print(
                f"disk delete: {result.stdout + result.stderr!r}; recoverable:"
                f" {len(pool.get_json('disk', 'list-deleted'))}"
            )
            pool.run("disk", "create", "vm", "--size", "4M")
            uri = pool.attach_disk("vm", "host-1")
        handle = connect_nbd(uri)
        handle.pwrite(bytes([2]) * 512, 0)
        handle.shutdown()
        pool.run("disk", "detach", "vm")
        uri = pool.attach_disk("vm", "host-0")
        if (fenced_value := fenced_client.read_byte(0, timeout=20)) is not None:
            fenced_client.execute_command("write -P 3 0 512")
        value = connect_nbd(uri).pread(512, 0)[0]
        return (
            value != 2 or fenced_value is not None,
            (
                "expected no reply to the fenced VM and pattern 2 on the disk; the fenced VM read"
                f" {fenced_value}, and the disk has pattern {value}"
            ),
        )


run_script(main)
