#!/usr/bin/python3
"""After a metadata restore, one outdated server's report ends a running client's export (O27).

The backup has the disk on host-0. While server-0 is down, the disk is attached again, and a client
writes to it. etcd is lost, server-0 starts, and the operator restores the metadata. The two other
servers crash when server-0 has joined, before it has copied their fences. The hosts connect to the
manager only once those count as down. After the servers' return, the client must read its write.

The crash races with that copying, so about one run in three has the trigger.

--variant moved: the disk is detached, and attached to host-1.
--variant same: the disk is detached, and attached to host-0 again.
--variant migrated: the disk migrates to host-1.
--program PATH runs another release.
--control lets server-0 run during the attachment.
"""

import time

import nbd
from catalog_steps import back_up_metadata, detach_disk, restore_metadata, write_blocks
from local_pool import (
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    get_option,
    read_label,
    run_script,
)

HOSTS = ["host-0", "host-1"]
JOIN_MESSAGE = "this server is up in map epoch"


def wait_for_join(pool, earlier_join_count):
    deadline = time.monotonic() + 20
    while pool.read_log("server-0").count(JOIN_MESSAGE) == earlier_join_count:
        if time.monotonic() > deadline:
            raise SetupError("server-0 has not joined within 20 s of the restore")
        time.sleep(0.005)


def main(is_control):
    variant = get_option("--variant", "moved")
    host = "host-0" if variant == "same" else "host-1"
    program = get_option("--program", "flowdisk")
    with LocalPool("pool.group_count=48", hosts=2, program=program) as pool:
        write_blocks(pool.create_attached_disk("disk", "4M"), "first")
        back_up_metadata(pool)
        if not is_control:
            pool.control("kill", "server-0")
            pool.wait_for_rebuild(servers_up=2)
        if variant == "migrated":
            handle = connect_nbd(pool.attach_disk("disk", host, "--migrate"))
        else:
            detach_disk(pool, "disk")
            handle = connect_nbd(pool.attach_disk("disk", host))
        handle.pwrite(create_block("later"), 0)
        if variant == "migrated":
            pool.run("disk", "detach", "disk", "--host", "host-0")
        # The servers store a revocation within a second.
        time.sleep(3)
        pool.control("kill", "manager-0", "etcd-0")
        if not is_control:
            pool.control("start", "server-0")
            time.sleep(1)
        process_ids = pool.get_process_ids()
        join_count = pool.read_log("server-0").count(JOIN_MESSAGE)
        restore_metadata(pool)
        if not is_control:
            wait_for_join(pool, join_count)
        pool.crash_nodes({name: process_ids[name] for name in ("server-1", "server-2")})
        pool.control("pause", *HOSTS)
        pool.control("start", "manager-0")
        time.sleep(6)
        for name in reversed(HOSTS):
            pool.control("resume", name)
            time.sleep(1)
        time.sleep(3)
        pool.control("start", "server-1", "server-2")
        pool.wait_until_ready()
        try:
            label = read_label(handle)
        except nbd.Error as error:
            label = error.errno or "disconnection"
        owner = pool.get_json("disk", "show", "disk")["host"]
        return label != "later" or owner != host, (
            f"expected the owner {host} and a read of 'later', got {owner} and '{label}'"
        )


run_script(main)
