#!/usr/bin/python3
"""B4, L1: a disk with a limit of 200 reads 6 MiB, is detached, rolled back and attached, and then
reads 8 KiB blocks. The next attachment must wait for the cost of the first request.

`--change recover` deletes and recovers the disk instead, and `--change snapshot` detaches and
attaches a limited snapshot. With --control, the disk is only detached and attached.
"""
import time

from reproduction import connect_nbd, run_reproduction

LIMIT, UNIT_BYTES, LARGE_BYTES = 200, 8192, 6 << 20


def reproduce(pool, options):
    def run_command(*arguments):
        return pool.run_command(*arguments, check=True).stdout.strip()

    pool.control_nodes(
        "up",
        "--servers",
        3,
        "--hosts",
        1,
        "--managers",
        1,
        "--etcd",
        1,
        "--server-size",
        "256M",
        check=True,
    )
    run_command("disk", "create", "vm", "--size", "64M", "--limit", LIMIT)
    run_command("snapshot", "create", "vm@base")
    change = None if options.control else options.change
    target = ["snapshot", "vm@base"] if change == "snapshot" else ["disk", "vm"]
    attach = [target[0], "attach", target[1], "--host", "host-0"]
    attach += ["--limit", LIMIT] * (change == "snapshot")
    handle = connect_nbd(run_command(*attach))
    handle.pread(LARGE_BYTES, 0)
    replies = [(time.monotonic(), LARGE_BYTES // UNIT_BYTES)]
    handle.shutdown()
    del handle
    run_command(target[0], "detach", target[1], "--host", "host-0")
    if change == "rollback":
        run_command("snapshot", "rollback", "vm@base")
    elif change == "recover":
        run_command("disk", "delete", "vm")
        run_command("disk", "recover", "vm")
    handle = connect_nbd(run_command(*attach))
    while time.monotonic() < replies[0][0] + 6:
        handle.pread(UNIT_BYTES, 0)
        replies.append((time.monotonic(), 1))
    units = sum(cost for reply_time, cost in replies if reply_time < replies[0][0] + 4.9)
    return units > 5 * LIMIT, (
        f"expected at most {5 * LIMIT} units in a window, got {units} ({units / (5 * LIMIT):.0%})"
    )


run_reproduction(__doc__, reproduce, change=["rollback", "recover", "snapshot"])
