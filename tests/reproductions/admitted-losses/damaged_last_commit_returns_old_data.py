#!/usr/bin/python3
"""A damaged last commit whose other copy is lost reads as old data, without an error (D5, B1).

The pool crashes just after a write is acknowledged. One bit of that block flips on one server.
--partner selects the other copy's fault: `blank` (a new device, the default), `abandon` (`server
abandon` without --accept-data-loss) or `corrupt` (a flipped bit too).

--control flips no bit on the first server.
"""

import time

from local_pool import (
    LocalPool,
    crash_after_write,
    damage_last_block,
    get_option,
    read_label,
    reconnect_nbd,
    run_script,
    wait_until,
)


def main(is_control):
    partner_fault = get_option("--partner", "blank")
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", "4M")
        nodes = list(pool.get_process_ids())
        locations = crash_after_write(pool, uri)
        damaged, partner = locations
        if not is_control:
            damage_last_block(pool.get_device_path(damaged), locations[damaged][1] + 100)
        if partner_fault == "corrupt":
            damage_last_block(pool.get_device_path(partner), locations[partner][1] + 3000)
        else:
            pool.control("wipe", partner)
        if partner_fault == "abandon":
            nodes.remove(partner)
        pool.control("start", *nodes)
        if partner_fault == "abandon":
            time.sleep(8)
            wait_until(lambda: pool.get_status()["servers_up"] == 2, f"{partner} is evicted")
            result = pool.run("server", "abandon", partner, check=False)
            print(f"server abandon: status {result.returncode} {result.stdout}{result.stderr}")
        else:
            pool.wait_until_ready()
        label = read_label(reconnect_nbd(uri))
        time.sleep(2)
        return (
            label not in ("new", "EIO", "timeout"),
            f"expected 'new', EIO or a wait, got '{label}' (health: {pool.get_status()['health']})",
        )


run_script(main)
