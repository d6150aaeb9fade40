#!/usr/bin/python3
"""B5, A11: one of four devices takes 60 ms for each write, as a drive does that has lost its write
cache. Its throughput is normal. A disk reserves 1,500 IOPS, 8% of the pool, and keeps 16 random
requests in flight, as a VM on NBD does. From 10 s after that server's join, the disk must get 95%
of its reservation in each window.

`--read-latency-us` and `--write-latency-us` set other delays. With --control, both are normal.
"""

import time

from deployed_cluster import log_message, run_script, wait_until
from field_steps import MIB, RandomLoad, open_export, write_contents
from local_pool import get_option

DISK_BYTES, DEVICE_IOPS = 32 * MIB, 7000
RESERVATION_IOPS, EXEMPT_SECONDS, OBSERVED_SECONDS = 1500, 10, 60


def run_scenario(deployment, is_control):
    for keys in deployment.sections["servers"].values():
        keys["device_model"] = {"iops": DEVICE_IOPS}
    deployment.start_pool()
    socket_path = deployment.create_attached_disk("data", size=DISK_BYTES)
    handle = open_export(f"nbd+unix:///?socket={socket_path}")
    write_contents(handle, bytes([1]) * DISK_BYTES)
    deployment.run_command(
        "disk", "set-policy", "data", "--reservation", RESERVATION_IOPS, "--limit", 2000
    )
    load = RandomLoad(handle, get_option("--depth", 16))
    time.sleep(5)
    deployment.stop_node("server-1")
    if not is_control:
        deployment.sections["servers"]["server-1"]["device_model"] |= {
            "read_latency_us": get_option("--read-latency-us", 100),
            "write_latency_us": get_option("--write-latency-us", 60_000),
        }
    deployment.generate_files()
    deployment.install_files("server-1")
    deployment.start_node("server-1")
    wait_until(lambda: deployment.run_json("status")["servers_up"] == 4, 30)
    start = time.monotonic()
    time.sleep(OBSERVED_SECONDS)
    for command in ["server", "list"], ["flow", "list"], ["disk", "diagnose", "data"], ["status"]:
        log_message("\n" + deployment.run_command(*command).stdout)
    load.stop_requests()
    rates = load.compute_window_rates(start + EXEMPT_SECONDS, start + OBSERVED_SECONDS)
    log_message(f"windows: {[round(rate) for rate in rates]}")
    missed_count = sum(rate < 0.95 * RESERVATION_IOPS for rate in rates)
    return missed_count > 0, (
        f"expected {RESERVATION_IOPS} IOPS in each window, got at least {min(rates):.0f}; "
        f"{missed_count} of {len(rates)} windows missed"
    )


run_script(run_scenario, servers=4, pool_settings={"group_count": 480})
