#!/usr/bin/python3
"""L6: an incremental export reads gigabytes of holes, if the guest has trimmed them while one
server stayed down after a restart of the pool. The pool is healthy again before the snapshot.

The disk has 8 GiB, and 4 KiB of data that never change. Between its two snapshots the guest only
trims its holes, as fstrim does. With --control, the same server fails, but the others do not
restart.
"""
import json
import time

from reproduction import connect_nbd, run_reproduction, wait_until

GIB, SIZE_GIB, DATA_BYTES = 1 << 30, 8, 4096
MAX_COPIED_BYTES = 8 << 20


def has_two_copies(pool):
    status = pool.query_json("status")
    return (
        status
        and status["servers_up"] == 3
        and not (status["degraded_groups"] or status["unavailable_groups"])
    )


def reproduce(pool, options):
    shape = "--servers", 4, "--hosts", 1, "--managers", 1, "--etcd", 1, "--server-size", "512M"
    pool.control_nodes("up", *shape, check=True)
    pool.run_command("disk", "create", "vm", "--size", f"{SIZE_GIB}G", check=True)
    uri = pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout.strip()
    handle = connect_nbd(uri)
    handle.pwrite(b"x" * DATA_BYTES, 0)
    base_path, path = (f"{pool.directory}/{name}.qcow2" for name in ("first", "second"))
    pool.run_command("snapshot", "create", "vm@first", check=True)
    pool.run_command("snapshot", "export", "vm@first", base_path, "--host", "host-0", check=True)

    others = [] if options.control else ["server-1", "server-2", "server-3"]
    pool.control_nodes("kill", "server-0", *others, check=True)
    if others:
        pool.control_nodes("start", *others, check=True)
    time.sleep(5)
    wait_until(lambda: has_two_copies(pool), 60, "two copies of every group on three servers")
    for offset in range(0, SIZE_GIB * GIB, 2 * GIB):
        handle.trim(2 * GIB - DATA_BYTES, offset + DATA_BYTES)
    pool.control_nodes("start", "server-0", check=True)
    pool.run_command("wait", "--timeout", 80, check=True)
    pool.run_command("snapshot", "create", "vm@second", check=True)

    start = time.monotonic()
    arguments = "vm@second", path, "--host", "host-0", "--backing", base_path, "--json"
    result = pool.run_command("snapshot", "export", *arguments, check=True, timeout=300)
    copied_bytes = json.loads(result.stdout)["copied_bytes"]
    return copied_bytes > MAX_COPIED_BYTES, (
        f"expected the export of an unchanged disk to read at most {MAX_COPIED_BYTES} bytes,"
        f" got {copied_bytes} bytes in {time.monotonic() - start:.1f} s"
    )


run_reproduction(__doc__, reproduce)
