#!/usr/bin/python3
"""L6: trims of an empty disk cost one unit per 8 MiB of holes while one server stays down after a
restart of the pool, although every group has two complete copies again.

The disk has 128 GiB, no data and a limit of 1,000. It is trimmed in requests of 2 GiB, as by mkfs.
The promise is 480 queries and 1 unit per request, or 0.6 s. With --control, the same server fails
and stays down, but the others do not restart.
"""
import time

from history_pool import SetupError
from reproduction import connect_nbd, run_reproduction, wait_until

GIB, SIZE_GIB, LIMIT = 1 << 30, 128, 1000
MAX_SECONDS = 5


def has_two_copies(pool):
    status = pool.query_json("status")
    return (
        status
        and status["servers_up"] == 3
        and not (status["degraded_groups"] or status["unavailable_groups"])
    )


def reproduce(pool, options):
    pool.control_nodes(
        "up",
        "--servers",
        4,
        "--hosts",
        1,
        "--managers",
        1,
        "--etcd",
        1,
        "--server-size",
        "512M",
        check=True,
    )
    pool.run_command("disk", "create", "vm", "--size", f"{SIZE_GIB}G", "--limit", LIMIT, check=True)
    uri = pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout.strip()
    handle = connect_nbd(uri)
    handle.pread(512, 0)
    others = [] if options.control else ["server-1", "server-2", "server-3"]
    pool.control_nodes("kill", "server-0", *others, check=True)
    if others:
        pool.control_nodes("start", *others, check=True)
    time.sleep(5)
    wait_until(lambda: has_two_copies(pool), 60, "two copies of every group on three servers")
    time.sleep(5)
    if not has_two_copies(pool):
        raise SetupError("expected the pool to stay redundant")
    durations = []
    for offset in range(0, SIZE_GIB * GIB, 2 * GIB):
        start = time.monotonic()
        handle.trim(2 * GIB, offset)
        durations.append(time.monotonic() - start)
    return sum(durations) > MAX_SECONDS, (
        f"expected trims of {SIZE_GIB} GiB of holes at a limit of {LIMIT} to take under"
        f" {MAX_SECONDS} s, got {sum(durations):.1f} s (longest request {max(durations):.2f} s)"
    )


run_reproduction(__doc__, reproduce)
