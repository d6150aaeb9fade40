#!/usr/bin/python3
"""A11: a server that was evicted for its pauses does not return to an idle pool after they end.

All four servers have equal FUSE devices, whose I/O blocks the event loop. With --control, they have
the simulated device of `device_model`.
"""
import time

from reproduction import run_reproduction, wait_until
from volatile_device import VolatileDevice

# Above the longest first rejoin delay of 32 s, and the 5 s of durable writes.
RETURN_TIMEOUT_SECONDS = 60


def mount_devices(pool):
    pool.control_nodes("down", check=True)
    for node in pool.list_nodes():
        if node["role"] == "server":
            pool.devices[node["name"]] = VolatileDevice(pool.get_device_path(node["name"]))
        pool.start_node(node["name"])
    pool.run_command("wait", "--timeout", 60, check=True)


def pause_until_evicted(pool):
    def pause_server():
        for _ in range(5):
            with pool.suspend_processes(["server-0"]):
                time.sleep(0.3)
        return "its CPU is too slow" in str(pool.query_json("status")["problems"])

    wait_until(pause_server, 30, "the eviction of server-0 for its slowness")


def reproduce(pool, options):
    shape = "--servers", 4, "--hosts", 1, "--managers", 1, "--etcd", 1, "--server-size", "64M"
    settings = "--set", "pool.group_count=8", "--set", "pool.leave_timeout_minutes=0"
    model_iops = 8000 if options.control else 0
    pool.control_nodes("up", *shape, "--server-iops", model_iops, *settings, check=True)
    try:
        if not options.control:
            mount_devices(pool)
        pause_until_evicted(pool)
        start = time.monotonic()
        has_returned = pool.wait_until_redundant(RETURN_TIMEOUT_SECONDS)
        return not has_returned, (
            f"expected server-0 to return within {RETURN_TIMEOUT_SECONDS} s, got the problems"
            f" {pool.query_json('status')['problems']} after {time.monotonic() - start:.0f} s"
        )
    finally:
        pool.control_nodes("down")
        for device in pool.devices.values():
            device.close()


run_reproduction(__doc__, reproduce)
