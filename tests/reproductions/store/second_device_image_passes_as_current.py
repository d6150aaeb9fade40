#!/usr/bin/python3
"""An old device image passes as current after an even older one has been restored.

Two snapshots of server-0's device are taken, `first` and later `second`. The operator restores
`first`; the pool detects that, and the server catches up. That join lowers the log position in the
map. The client then makes 4 MiB of acknowledged writes, and the pool idles for 35 s, more than the
documented 15 s window. The pool is shut down, and `second` is restored. Its position is higher than
the recorded one, so it counts as current. server-1 starts 10 s late: reads return old data, and
server-1's own catch-up then erases the last copy of the acknowledged writes.

--control omits the restore of `first`. The restore of `second` is then detected.
"""

import subprocess
import threading
import time

from local_pool import connect_nbd, run_script
from store_pool import KIB, LocalPool

STRIPE_BYTES = 64 * KIB
STRIPE_COUNT = 64


def copy_file(source, destination):
    subprocess.run(["cp", "--sparse=always", source, destination], check=True)


def write_stripes(handle, marker):
    for index in range(STRIPE_COUNT):
        handle.pwrite(marker * STRIPE_BYTES, index * STRIPE_BYTES)


def count_stale_stripes(uri):
    handle = connect_nbd(uri)
    stripes = [handle.pread(STRIPE_BYTES, index * STRIPE_BYTES) for index in range(STRIPE_COUNT)]
    handle.shutdown()
    return sum(stripe != b"N" * STRIPE_BYTES for stripe in stripes)


def copy_while_stopped(pool, source, destination):
    pool.control("stop", "server-0")
    copy_file(source, destination)
    pool.control("start", "server-0")
    time.sleep(3)
    pool.wait_until_ready()
    for _ in range(120):
        if pool.get_json("status")["moving_groups"] == 0:
            break
        time.sleep(0.5)


def main(is_control):
    with LocalPool(servers=3, server_size="128M") as pool:
        device = pool.get_device_path("server-0")
        uri = pool.create_attached_disk("vm", "1G")
        handle = connect_nbd(uri)
        write_stripes(handle, b"O")
        copy_while_stopped(pool, device, pool.root / "first")
        for index in range(3000):
            handle.pwrite(b"O" * 4096, index % STRIPE_COUNT * STRIPE_BYTES)
        copy_while_stopped(pool, device, pool.root / "second")
        if not is_control:
            copy_while_stopped(pool, pool.root / "first", device)
        write_stripes(handle, b"N")
        handle.shutdown()
        time.sleep(35)

        pool.control("down")
        copy_file(pool.root / "second", device)
        pool.control("start", "etcd-0")
        pool.control("start", "manager-0", "coordinator-0", "server-0", "server-2", "host-0")
        late_start = threading.Timer(10, pool.control, ["start", "server-1"])
        late_start.start()
        time.sleep(3)
        try:
            early_count = count_stale_stripes(uri)
        finally:
            late_start.join()
        pool.wait_until_ready()
        time.sleep(5)
        final_count = count_stale_stripes(uri)
        print("health:", pool.get_json("status")["health"])
        pool.control("stop", "server-0")
        partner_count = count_stale_stripes(uri)
        return (
            early_count + final_count + partner_count > 0,
            (
                f"expected 0 of {STRIPE_COUNT} stripes with old data, got {early_count} at the"
                f" first read, {final_count} with all servers up, and {partner_count} without"
                " server-0"
            ),
        )


run_script(main)
