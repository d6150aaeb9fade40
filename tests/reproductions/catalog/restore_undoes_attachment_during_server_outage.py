#!/usr/bin/python3
"""A metadata restore undoes an attachment that succeeded while the servers were down (D10, O27).

The backup has the disk on host-0. All servers crash. The operator attaches the disk again, which
succeeds, and a client connects and sends a write. etcd is lost, the servers start, and the operator
restores the metadata. The client's write must complete.

--variant forced: The agent of host-0 crashes, and the disk is attached to host-1 by force. After
    the restore, that agent starts, and the write of its client must fail.
--variant moved: the disk is detached, and attached to host-1.
--variant same: the disk is detached, and attached to host-0 again.
--program PATH runs another release.
--control lets the servers run during the attachment, and crashes them afterwards.
"""

import time

import nbd
from catalog_steps import back_up_metadata, detach_disk, restore_metadata
from local_pool import (
    LocalPool,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    run_script,
    start_write,
)

WRITE_TIMEOUT_SECONDS = 20


def wait_for_write(handle, cookie):
    try:
        poll_requests(handle, WRITE_TIMEOUT_SECONDS)
        return "success" if handle.aio_command_completed(cookie) else "timeout"
    except nbd.Error as error:
        return error.errno or "disconnection"


def write_block(handle, label):
    try:
        return wait_for_write(handle, start_write(handle, create_block(label), 0))
    except nbd.Error as error:
        return error.errno or "disconnection"


def main(is_control):
    variant = get_option("--variant", "forced")
    host = "host-0" if variant == "same" else "host-1"
    program = get_option("--program", "flowdisk")
    with LocalPool("pool.group_count=48", hosts=2, program=program) as pool:
        former_handle = connect_nbd(pool.create_attached_disk("disk", "4M"))
        former_handle.pwrite(create_block("first"), 0)
        back_up_metadata(pool)
        if not is_control:
            pool.control("kill", *pool.servers)
        if variant == "forced":
            pool.control("kill", "host-0")
            uri = pool.attach_disk("disk", host, "--force")
        else:
            former_handle.shutdown()
            detach_disk(pool, "disk")
            uri = pool.attach_disk("disk", host)
        handle = connect_nbd(uri)
        cookie = start_write(handle, create_block("successor"), 0)
        poll_requests(handle, 3)
        pool.control("kill", "manager-0", "etcd-0", *(pool.servers if is_control else []))
        pool.control("start", *pool.servers)
        time.sleep(1)
        restore_metadata(pool)
        pool.control("start", "manager-0")
        time.sleep(8)
        result = wait_for_write(handle, cookie)
        if result == "success":
            result = write_block(handle, "successor")
        former_result = "not sent"
        if variant == "forced":
            pool.control("start", "host-0")
            time.sleep(3)
            former_result = write_block(former_handle, "fenced")
        owner = pool.get_json("disk", "show", "disk")["host"]
        return result != "success" or former_result == "success" or owner != host, (
            f"expected the owner {host} and only its write to succeed, got the owner {owner}, "
            f"new client's write: {result}, former client's write: {former_result}"
        )


run_script(main)
