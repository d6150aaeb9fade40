#!/usr/bin/python3
"""Turning on socket_group_access has no effect on an existing socket_directory (X6, O19).

After the printed restart the sockets have mode 0660, but their directory keeps 0700, so QEMU's user
cannot connect.
--control sets the key before the first start."""

from deployed_cluster import run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.settings["socket_group_access"] = is_control
    pool.start_pool()
    pool.create_attached_disk("data")
    pool.settings["socket_group_access"] = True
    follow_steps(pool, pool.generate_files().stdout, pause_seconds=1)
    mode = (pool.root / "run/host-0").stat().st_mode & 0o777
    return mode != 0o750, f"expected the mode 0750 of socket_directory, got {mode:04o}"


run_script(run_scenario, server_size="64M")
