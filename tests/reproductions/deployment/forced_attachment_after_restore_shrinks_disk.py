#!/usr/bin/python3
"""After a restore, `attach --force` from a failed host serves the size of the backup (O27, B1).

The disk was attached and resized after the backup. Acknowledged writes beyond the earlier size read
as EINVAL, also after that host's return. --control fails the host after its report."""

import signal
import time

from deployed_cluster import run_script
from restore_steps import attach_disk, read_block, restore_metadata, write_block

OFFSET = 20 << 20


def run_scenario(pool, is_control):
    pool.start_pool()
    socket_path = pool.create_attached_disk("data", size="16M")
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    pool.run_command("disk", "resize", "data", "--size", "32M")
    write_block(socket_path, "the written block", OFFSET)
    if not is_control:
        pool.stop_node("host-0", signal.SIGKILL)
    restore_metadata(pool, backup_path)
    pool.stop_node("host-0", signal.SIGKILL)
    socket_path = attach_disk(pool, "data", "host-1", "--force")
    if not socket_path:
        return False, "expected the written block or a refusal, got a refusal"
    pool.start_node("host-0")
    pool.wait_until_ready()
    time.sleep(3)
    size_bytes = pool.run_json("disk", "show", "data")["size_bytes"]
    try:
        outcome = read_block(socket_path, OFFSET)
    except OSError as error:
        outcome = str(error)
    return (
        outcome != "the written block",
        f"expected the written block or a refusal, got {outcome}, with size_bytes {size_bytes}",
    )


run_script(run_scenario, hosts=2, server_size="64M")
