#!/usr/bin/python3
"""In a full pool, a guest's waiting writes stop its reads, overwrites and trims too (S3, C9).

Writes that wait for space keep their share of the requests that the agent takes from the rings: 1 s
of the limit, or 64 MiB. The agent then takes nothing from any queue, not even a trim that frees
space.
--variant limited: a limit of 200, and 2 writes of 1 MiB wait. --variant unlimited: 80 such writes.
--control lets only one small write wait.
"""

import time

from guest_harness import MIB, fill_pool, log_message, run_scenario

TIMEOUT_SECONDS = 30


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=1G")
    guest = environment.start_guest(cluster.attach_disk("host-0"), cpu_count=2)
    guest.run_command(f"guest_io write /dev/vda 0 {MIB} 96 {MIB} 4 1")
    fill_pool(cluster)
    if arguments.variant == "limited":
        cluster.run_command("disk", "set-policy", "payments", "--limit=200")
    count = 1 if arguments.control else 2 if arguments.variant == "limited" else 80
    size = 4096 if arguments.control else MIB
    guest.run_command(
        f"taskset 1 guest_io write /dev/vda {512 * MIB} {size} {count} {2 * MIB} {count} 2 >/new &"
    )
    time.sleep(6)
    log_message(
        "reads and writes in flight: " + guest.run_command("cat /sys/block/vda/inflight /new")
    )
    for name, command in [
        ("read", "guest_io check /dev/vda 0 4096 1 0 1 1"),
        ("overwrite", "guest_io write /dev/vda 8192 4096 1 0 1 3"),
        ("trim", f"blkdiscard -o {MIB} -l {95 * MIB} /dev/vda"),
    ]:
        guest.run_command(f"(taskset 2 {command} >/dev/null && echo {name} >>/completed) &")
    deadline, completed = time.monotonic() + TIMEOUT_SECONDS, []
    while len(completed) < 3 and time.monotonic() < deadline:
        completed = guest.run_command("sleep 1; touch /completed; cat /completed").split()
    return (
        len(completed) < 3,
        (
            f"expected a read, an overwrite and a trim to complete within {TIMEOUT_SECONDS} s, got"
            f" {completed}"
        ),
    )


run_scenario(run_test, ["limited", "unlimited"])
