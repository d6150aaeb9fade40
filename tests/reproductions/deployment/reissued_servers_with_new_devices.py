#!/usr/bin/python3
"""The printed steps cannot finish for two reissued servers with new devices (O19, O18).

The pool refuses both old keys at once. The first step waits until no group is unavailable, but no
earlier step starts either server with its data. --control omits --reissue."""

from deployed_cluster import run_script, wait_until
from printed_steps import follow_steps

NAMES = ("server-1", "server-2")
TIMEOUT_SECONDS = 40


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"))
    for name in NAMES:
        pool.sections["servers"][name]["size"] = "160M"
    options = [] if is_control else [f"--reissue={name}" for name in NAMES]
    result = pool.generate_files(*options, check=False)
    if options and "their new devices could not be rebuilt" in result.stderr:
        result = pool.generate_files()
    result.check_returncode()
    for step in result.stdout.splitlines():
        if "shows no unavailable group" in step:
            # Status shows a revocation after about 2 s. No device is erased unless the wait ends.
            wait_until(lambda: pool.run_json("status")["unavailable_groups"] > 0, 10)
            if not wait_until(
                lambda: pool.run_json("status")["unavailable_groups"] == 0, TIMEOUT_SECONDS
            ):
                print(step, pool.run_command("status").stdout, sep="\n")
                return True, (
                    f"expected no unavailable group within {TIMEOUT_SECONDS} s,"
                    f" got a stall of {workload.take_longest_stall():.0f} s"
                )
        if failures := follow_steps(pool, step, wait_seconds=60):
            return True, f"expected every step to succeed, got the failures {failures}"
    workload.stop_requests()
    wrong_count = workload.count_wrong_sectors()
    return wrong_count > 0, f"expected no wrong sector, got {wrong_count}"


run_script(run_scenario, servers=5, server_size="128M")
