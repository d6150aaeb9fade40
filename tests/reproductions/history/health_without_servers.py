#!/usr/bin/python3
"""With every server dead, status reports `degraded` and no unavailable group, although all I/O
waits.

Health counts unavailable groups in the cluster map, which only running servers change.
--control leaves one of the three servers running.
"""
import time

from reproduction import SetupError, connect_nbd, run_reproduction, wait_for_reply


def reproduce(pool, options):
    pool.control_nodes(
        "up", "--servers", 3, "--managers", 1, "--etcd", 1, "--server-size", "256M", check=True
    )
    pool.run_command("disk", "create", "vm", "--size", "64M", check=True)
    handle = connect_nbd(
        pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout.strip()
    )
    handle.pwrite(b"a" * 4096, 0)
    time.sleep(2)
    pool.control_nodes(
        "kill", *(f"server-{index}" for index in range(2 if options.control else 3)), check=True
    )
    if wait_for_reply(handle, handle.aio_pwrite(b"b" * 4096, 0), 20) != "timeout":
        raise SetupError("expected the write to wait")
    status = pool.query_json("status")
    print(
        {
            key: status[key]
            for key in (
                "servers_up",
                "unavailable_groups",
                "degraded_groups",
                "survives_server_loss",
                "problems",
            )
        }
    )
    return (
        status["health"] != "unavailable",
        f"expected the health 'unavailable' after 20 s, got '{status['health']}'",
    )


run_reproduction(__doc__, reproduce)
