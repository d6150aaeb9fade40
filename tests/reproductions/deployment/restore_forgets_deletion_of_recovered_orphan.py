#!/usr/bin/python3
"""After a second restore, a name attaches a deleted disk that had been an orphan (O27, X5).

The deletion revokes attach epoch 0, which is below the servers' saved revocation, so they drop its
deletion count. --control attaches and detaches the recovered orphan before its deletion."""

from deployed_cluster import run_script
from restore_steps import attach_disk, read_block, restore_metadata, write_block


def create_detached_disk(pool, text):
    write_block(pool.create_attached_disk("data"), text)
    pool.run_command("disk", "detach", "data")
    return pool.run_json("disk", "show", "data")["id"]


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    disk_id = create_detached_disk(pool, "deleted disk")
    restore_metadata(pool, backup_path)
    pool.run_command("orphan", "recover", disk_id, "data", "--size", "64M")
    pool.run_command("metadata", "backup", backup_path)
    if is_control:
        attach_disk(pool, "data", "host-0")
        pool.run_command("disk", "detach", "data")
    pool.run_command("disk", "delete", "data")
    create_detached_disk(pool, "current disk")
    restore_metadata(pool, backup_path)
    socket_path = attach_disk(pool, "data", "host-0")
    outcome = read_block(socket_path) if socket_path else "refusal"
    return (
        outcome not in ("refusal", "current disk"),
        f"expected a refusal or the current disk, got the {outcome}",
    )


run_script(run_scenario, server_size="64M")
