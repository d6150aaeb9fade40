#!/usr/bin/python3
"""A VM that is being migrated has no I/O while every manager is down (B3, A3).

The disk is attached to a second host with --migrate, and the manager fails. The source's client
disconnects, and the destination's client reads.

--variant source: the destination has read one sector before the failure, and the running source
waits.
--control keeps the manager.
"""

from local_pool import LocalPool, connect_nbd, create_block, get_option, run_script
from request_probe import TIMEOUT_SECONDS, run_request


def main(is_control):
    variant = get_option("--variant", "destination")
    with LocalPool("pool.group_count=48", hosts=2, server_size="64M") as pool:
        source = connect_nbd(pool.create_attached_disk("vm", "4M"))
        source.pwrite(create_block("data"), 0)
        destination = connect_nbd(pool.attach_disk("vm", "host-1", "--migrate"))
        if variant == "source":
            destination.pread(512, 0)
        if not is_control:
            pool.control("kill", "manager-0")
        if variant == "destination":
            source.shutdown()
        handle = source if variant == "source" else destination
        result = run_request(handle, "read", 0)
        if not is_control:
            pool.control("start", "manager-0")
            print("read after the manager's start:", run_request(handle, "read", 0))
        return (
            result != "ok",
            f"expected a read on the {variant} within {TIMEOUT_SECONDS} s, got {result}",
        )


run_script(main)
