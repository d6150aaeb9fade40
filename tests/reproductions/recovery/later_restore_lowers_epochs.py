#!/usr/bin/python3
"""A later restore gives lower epochs than an earlier one: servers skip revocations and refuse
attachments.

Promises: O27, X4, S6, C1. Backup A is restored, then a newer backup B, and then A again. With
--clock, A is restored only twice, the first time by a command whose calendar clock is one hour
ahead.

--same restores B again the third time, which repeats the second restore's epochs.
--control uses a new backup for the third restore, or with --clock the right time.
"""

import sys
import time

import nbd

from fake_clock import FAKETIME_PRELOAD
from local_pool import MIB, LocalPool, connect_nbd, create_block, poll_until, read_label, run_script
from restore_steps import back_up_metadata, restore_metadata


def get_used_bytes(pool):
    return sum(server["used_bytes"] for server in pool.get_json("server", "list"))


def main(is_control):
    has_wrong_clock = "--clock" in sys.argv
    with LocalPool(hosts=2, server_size="64M") as pool:
        for name in ("stopped", "running", "unused"):
            pool.run("disk", "create", name, "--size", "8M")
        backup_path = back_up_metadata(pool, "a.json")
        prefix = ["env", f"LD_PRELOAD={FAKETIME_PRELOAD}", "FAKETIME=+1h"]
        prefix.append("FAKETIME_DONT_FAKE_MONOTONIC=1")
        restore_metadata(pool, backup_path, prefix if has_wrong_clock and not is_control else ())
        pool.wait_until_ready()
        if not has_wrong_clock:
            newer_path = back_up_metadata(pool, "b.json")
            restore_metadata(pool, newer_path)
            pool.wait_until_ready()
            if is_control:
                backup_path = back_up_metadata(pool, "c.json")
            elif "--same" in sys.argv:
                backup_path = newer_path
        handles = {
            name: connect_nbd(pool.attach_disk(name)) for name in ("stopped", "running", "unused")
        }
        for name, handle in handles.items():
            handle.pwrite(create_block(name) * (1024 if name == "unused" else 1), 0)
            if name != "running":
                handle.shutdown()
                pool.run("disk", "detach", name)
        time.sleep(2)
        if (result := restore_metadata(pool, backup_path, check=False)).returncode != 0:
            return False, f"expected a working pool or a refusal, got: {result.stderr.strip()}"
        time.sleep(3)
        failures = []
        if (result := pool.run("wait", "--timeout", 25, check=False)).returncode != 0:
            print(pool.read_log("host-0")[-600:], pool.read_log("manager-0")[-600:])
            failures.append(result.stderr.strip())
        if (
            result := pool.run("disk", "attach", "stopped", "--host", "host-1", check=False)
        ).returncode != 0:
            failures.append(result.stderr.strip())
        used_bytes = get_used_bytes(pool)
        pool.run("disk", "delete", "unused", "--purge")
        if not poll_until(lambda: get_used_bytes(pool) < used_bytes - 4 * MIB, 10):
            failures.append("a purge frees no space")
        try:
            label = read_label(handles["running"], timeout=5)
        except nbd.Error:
            label = "a closed connection"
        if label != "running":
            failures.append(f"the running VM reads {label}")
        return (
            bool(failures),
            f"expected a working pool after the restore, got: {'; '.join(failures) or 'that'}",
        )


run_script(main)
