#!/usr/bin/python3
"""A guest gets about 1.2 times its limit in the first 5 s after a restore, or a migration while
paused (B4, C12).

A stop completes 1 s of requests that the guest reads only when it continues. The agent charges them
again while the same connection lasts, but not on the connection of the next QEMU.
--control suspends and resumes the same QEMU for as long.
"""

import time

from guest_harness import run_scenario

LIMIT = 200


def run_test(environment, arguments):
    host, destination = environment.start_libvirt_hosts(2)
    environment.cluster.run_command("disk", "create", "payments", "--size=64M", f"--limit={LIMIT}")
    host.run_virsh("define", environment.write_domain())
    host.run_virsh("start", "payments")
    host.wait_for_boot()
    host.start_load(depth=250)
    time.sleep(7)
    host.run_virsh("suspend", "payments")
    if not arguments.control and arguments.variant == "save":
        host.run_virsh("managedsave", "payments", "--paused")
        host.run_virsh("start", "payments")
    elif not arguments.control:
        host.migrate_domain(destination, "--live")
        host = destination
    time.sleep(7)
    host.run_virsh("resume", "payments")
    time.sleep(8)
    host.stop_load()
    samples = [
        tuple(map(int, line.split()))
        for line in host.run_command("grep '^[0-9]' /load0").splitlines()
    ]
    # The guest's clock stands still in the pause, whose end is the largest step of the count.
    first = max(
        range(len(samples) - 3), key=lambda index: samples[index + 3][1] - samples[index][1]
    )
    while samples[first + 1][1] - samples[first][1] < 20:
        first += 1
    start_time, start_count = samples[first]
    count = (
        max(total for sample_time, total in samples if sample_time <= start_time + 5000)
        - start_count
    )
    return (
        count > 1.05 * 5 * LIMIT,
        f"expected at most {5 * LIMIT} completions in the 5 s after the resume, got {count}",
    )


run_scenario(run_test, ["save", "migration"])
