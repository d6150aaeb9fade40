#!/usr/bin/python3
"""O18, O11: the procedure "Reboot a storage machine" keeps the VMs' I/O running.

A pool has two machines of three drives. store0 loses power, and store1 rebuilds both copies.
store0 returns. The operator then reboots store1 as documented: `flowdisk wait`, and SIGTERM.
The reboot takes 15 s. --control also waits for `moving_groups` = 0 before the reboot."""

import signal
import time

from deployed_cluster import NbdConnection, SetupError, log_message, wait_until
from machine_deployment import run_script

MIB = 1 << 20
REBOOT_SECONDS = 15


def write_disk(socket_path, mib_count, byte_value):
    connection = NbdConnection(socket_path, 60)
    with connection.socket:
        for index in range(mib_count):
            connection.execute_request(
                connection.WRITE, index * MIB, MIB, bytes([byte_value]) * MIB
            )


def run_scenario(pool, is_control):
    for keys in pool.sections["servers"].values():
        keys["device_model"] = {"iops": 2000}
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("guest"), byte_count=8 * MIB)
    bulk_path = pool.create_attached_disk("bulk", size="128M")

    pool.stop_machine("store0", signal.SIGKILL)
    write_disk(bulk_path, 128, 1)
    if not wait_until(lambda: pool.run_json("status")["degraded_groups"] == 0, 60):
        raise SetupError("store1 did not rebuild")
    log_message("store1 has both copies; starting store0")
    pool.start_machine("store0")

    pool.wait_until_ready(120)
    if is_control:
        wait_until(lambda: pool.run_json("status")["moving_groups"] == 0, 120)
    status = pool.run_json("status")
    fields = ("degraded_groups", "moving_groups", "survives_server_loss")
    log_message(f"'flowdisk wait' has returned: { {key: status[key] for key in fields} }")
    log_message(
        f"CAN STOP: { {s['name']: s['can_stop'] for s in pool.run_json('server', 'list')} }"
    )
    workload.take_longest_stall()
    pool.stop_machine("store1")
    time.sleep(REBOOT_SECONDS)
    log_message(
        f"during the reboot: {pool.run_json('status')['unavailable_groups']} unavailable groups"
    )
    pool.start_machine("store1")
    pool.wait_until_ready(120)
    stall = workload.take_longest_stall()
    if not workload.stop_requests() or workload.failures or workload.count_wrong_sectors():
        return True, f"expected correct I/O, got {workload.failures[:3]}"
    return stall > 10, f"expected a stall of at most 10 s in an approved reboot, got {stall:.1f} s"


run_script(run_scenario, machines=2, drives=3, server_size="512M")
