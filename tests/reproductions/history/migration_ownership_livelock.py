#!/usr/bin/python3
"""A limited disk stops completing requests during a live migration once one move of its ownership
has timed out.

The source has a running VM. The destination sends one read of sector 0, as QEMU does at its start.
After a move without a release, the new owner of a limited disk waits longer than the 3 s in which
it must release the disk again. So the next move has no release either, and both hosts fence each
other in turn, with every node healthy.

--trigger pause    The source's agent is stopped for 4 s.
--trigger request  No fault: the VM's current write costs more than 3 s of its limit.
--control          leaves the trigger out.
"""
import time

import nbd

from reproduction import connect_nbd, run_reproduction, wait_for_reply

OBSERVATION_SECONDS = 60


def reproduce(pool, options):
    pool.control_nodes(
        "up", "--servers", 3, "--managers", 1, "--etcd", 1, "--server-size", "256M", check=True
    )
    pool.run_command("disk", "create", "vm", "--size", "64M", "--limit", options.limit, check=True)
    source = connect_nbd(
        pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout.strip()
    )
    source.pwrite(bytes(4096), 0)
    destination = connect_nbd(
        pool.run_command(
            "disk", "attach", "vm", "--host", "host-1", "--migrate", check=True
        ).stdout.strip()
    )
    trigger, cookie = None if options.control else options.trigger, None
    if trigger == "pause":
        pool.control_nodes("pause", "host-0", check=True)
    elif trigger == "request":
        cookie = source.aio_pwrite(b"a" * min(32 << 20, int(options.limit) * 4 * 8192), 0)
        while source.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            source.poll(-1)
        time.sleep(0.1)
    read_cookie = destination.aio_pread(nbd.Buffer(512), 0)
    if trigger == "pause":
        time.sleep(4)
        pool.control_nodes("resume", "host-0", check=True)
    start = reply_time = time.monotonic()
    longest_stall = reply_count = 0
    while time.monotonic() < start + OBSERVATION_SECONDS and reply_count < 500:
        result = wait_for_reply(
            source,
            cookie or source.aio_pwrite(b"b" * 4096, 0),
            start + OBSERVATION_SECONDS - time.monotonic(),
        )
        longest_stall, reply_time, cookie = (
            max(longest_stall, time.monotonic() - reply_time),
            time.monotonic(),
            None,
        )
        reply_count += result == "ok"
        if result not in ("ok", "timeout"):
            return True, f"expected no error, got {result}"
    print(
        f"writes completed: {reply_count}; the destination's read:"
        f" {wait_for_reply(destination, read_cookie, .2)}; attach epoch:"
        f" {pool.query_json('disk', 'show', 'vm')['attach_epoch']}; problems:"
        f" {pool.query_json('status')['problems']}"
    )
    return (
        longest_stall > 10,
        (
            f"expected a stall of at most 10 s, got {longest_stall:.1f} s within"
            f" {OBSERVATION_SECONDS} s"
        ),
    )


run_reproduction(
    __doc__, reproduce, trigger=["pause", "request"], limit=["500", "100", "2000", "5000", "0"]
)
