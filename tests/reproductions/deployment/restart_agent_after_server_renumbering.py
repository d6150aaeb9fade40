#!/usr/bin/python3
"""After every server has got a new address, a restarted agent never serves its disks again (O19,
O20, B3).

Neither docs/operations.md, "Change a server's address", nor `config generate` gives the hosts a new
node.toml. In a pool without coordinators, an agent finds the cluster map only at the addresses in
that file.
--control installs the host's new files before its restart."""

import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    for name in pool.list_names("servers"):
        pool.sections["servers"][name]["address"] = pool.allocate_address()
        steps = pool.generate_files().stdout
        log_message(steps)
        pool.stop_node(name)
        pool.install_files(name)
        pool.run_command("server", "update", name)
        pool.start_node(name)
        pool.wait_until_ready()
        if is_control or "host-0" in steps:
            pool.install_files("host-0")
    log_message(f"longest stall during the changes: {workload.take_longest_stall():.1f} s")
    pool.restart_node("host-0")
    time.sleep(30)
    stall = workload.take_longest_stall()
    return (
        stall > 10,
        (
            f"expected a stall under 10 s after the agent's restart, got {stall:.1f} s, "
            f"problems {pool.run_json('status')['problems']}"
        ),
    )


run_script(run_scenario, server_size="64M")
