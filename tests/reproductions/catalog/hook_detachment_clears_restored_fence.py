#!/usr/bin/python3
"""After a metadata restore, a hook regains a disk that another host used last (X3, X4).

The backup has the disk attached to host-0. That host fails, and the disk is attached to host-1 by
force, written and detached. After the restore, host-0 returns, and its hook detaches the outdated
attachment before any server has reported the revocation. That counts as a detachment without force,
so the hook may attach the disk again without a domain's UUID, and reads the data of host-1.

--variant stopped: the servers are stopped from the restore until that detachment.
--variant paused: they are paused instead.
--variant running: they run, and the hook repeats its detachment from the manager's start on.
--control detaches the disk only after the servers have reported.
"""

import time

from catalog_steps import back_up_metadata, detach_disk, restore_metadata, write_blocks
from local_pool import LocalPool, connect_nbd, get_option, poll_until, read_label, run_script

SERVER_ACTIONS = {"stopped": ("stop", "start"), "paused": ("pause", "resume"), "running": None}


def run_as_hook(pool, action):
    config = pool.directory / "hooks/host-0/client.toml"
    return pool.run("disk", action, "payments", "--host=host-0", "--config", config, check=False)


def detach_as_hook(pool):
    poll_until(lambda: run_as_hook(pool, "detach").returncode == 0, 10)


def main(is_control):
    actions = SERVER_ACTIONS[get_option("--variant", "stopped")]
    with LocalPool("pool.group_count=48", "libvirt_hook=true", hosts=2) as pool:
        write_blocks(pool.create_attached_disk("payments", "4M"), "first", [0])
        back_up_metadata(pool)
        pool.control("kill", "host-0")
        write_blocks(pool.attach_disk("payments", "host-1", "--force"), "later", [0])
        detach_disk(pool, "payments")
        # The servers store a revocation within a second.
        time.sleep(2)
        restore_metadata(pool)
        if actions:
            pool.control(actions[0], *pool.servers)
        pool.control("start", "host-0", "manager-0")
        if not is_control:
            detach_as_hook(pool)
        if actions:
            pool.control(actions[1], *pool.servers)
        pool.wait_until_ready()
        time.sleep(2)
        if is_control:
            detach_as_hook(pool)
        result = run_as_hook(pool, "attach")
        if result.returncode != 0:
            return False, f"expected a refusal, got: {result.stderr.strip()}"
        label = read_label(connect_nbd(result.stdout.strip()))
        return True, f"expected a refusal, got an export that read '{label}'"


run_script(main)
