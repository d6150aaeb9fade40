#!/usr/bin/python3
"""After a restore, the disk of a running VM is purged or taken without --force (O25, O29, C16).

The disk is detached and attached again after the backup. Its agent is down during the documented
restore, while QEMU keeps reconnecting. The servers report the later attachment, and the manager
then records the disk as detached. `disk delete --purge` succeeds, or with --attach a plain `disk
attach` to another host.

--control leaves out the restore; the agent is down all the same.
"""

import sys
import time

from local_pool import LocalPool, QemuClient, run_script
from restore_steps import back_up_metadata, restore_metadata


def main(is_control):
    with LocalPool(hosts=2, server_size="64M") as pool:
        pool.create_attached_disk("db", "4M")
        backup_path = back_up_metadata(pool)
        pool.run("disk", "detach", "db")
        client = QemuClient(pool, pool.attach_disk("db"))
        client.execute_command("write -P 1 0 512")
        pool.control("kill", "host-0")
        if not is_control:
            restore_metadata(pool, backup_path)
        time.sleep(8)
        print("host of the disk:", pool.get_json("disk", "show", "db").get("host"))
        command = (
            ("attach", "db", "--host", "host-1")
            if "--attach" in sys.argv
            else ("delete", "db", "--purge")
        )
        result = pool.run("disk", *command, check=False)
        print(result.stdout, result.stderr)
        pool.control("start", "host-0")
        pool.wait_until_ready()
        value = client.read_byte(0, timeout=20)
        return (
            value != 1,
            (
                f"expected a refusal of 'disk {' '.join(command)}' and pattern 1 in the running VM,"
                f" got exit status {result.returncode} and pattern {value}"
            ),
        )


run_script(main)
