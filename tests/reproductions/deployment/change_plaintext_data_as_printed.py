#!/usr/bin/python3
"""The printed steps for a change of plaintext_data block at `flowdisk wait` (O19).

The first restarted server cannot rejoin the others. --control changes priority_dscp instead."""

from deployed_cluster import log_message, run_script
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    pool.settings |= {"priority_dscp": 10} if is_control else {"plaintext_data": True}
    failures = follow_steps(pool, pool.generate_files().stdout, wait_seconds=30)
    pool.wait_until_ready()
    log_message(f"the longest stall took {workload.take_longest_stall():.1f} s")
    if not workload.stop_requests():
        failures.append("unanswered requests")
    failures += workload.failures[:3]
    wrong_count = workload.count_wrong_sectors()
    return (
        bool(failures or wrong_count),
        f"expected no failure and no wrong sector, got {failures} and {wrong_count} wrong sectors",
    )


run_script(run_scenario, coordinators=1, server_size="128M")
