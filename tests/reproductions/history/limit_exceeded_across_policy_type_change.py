#!/usr/bin/python3
"""B4, L4: a disk reads 6 MiB under a limit of 200, moves between an aggregated policy and its own
rates with the same limit, and then reads 8 KiB blocks on the same connection.

`--change leave` leaves the aggregated policy, `join` enters it, and `switch` moves to a second
one. With --control, the disk keeps its own rates and only its weight changes.
"""
import time

from reproduction import connect_nbd, run_reproduction

LIMIT, UNIT_BYTES, LARGE_BYTES = 200, 8192, 6 << 20
OWN_RATES = ["--limit", LIMIT]
CHANGES = {
    "leave": (["--policy", "first"], ["--leave-policy", *OWN_RATES]),
    "join": (OWN_RATES, ["--policy", "first"]),
    "switch": (["--policy", "first"], ["--policy", "second"]),
    None: (OWN_RATES, ["--weight", 200]),
}


def reproduce(pool, options):
    def run_command(*arguments):
        return pool.run_command(*arguments, check=True).stdout.strip()

    pool.control_nodes(
        "up",
        "--servers",
        3,
        "--hosts",
        1,
        "--managers",
        1,
        "--etcd",
        1,
        "--server-size",
        "256M",
        check=True,
    )
    for name in "first", "second":
        run_command("policy", "create", name, "--type", "aggregated", "--limit", LIMIT)
    first_rates, second_rates = CHANGES[None if options.control else options.change]
    run_command("disk", "create", "vm", "--size", "64M", *first_rates)
    handle = connect_nbd(run_command("disk", "attach", "vm", "--host", "host-0"))
    time.sleep(7)  # A new pool's ledger may wait for 6 s.
    handle.pread(LARGE_BYTES, 0)
    replies = [(time.monotonic(), LARGE_BYTES // UNIT_BYTES)]
    run_command("disk", "set-policy", "vm", *second_rates)
    while time.monotonic() < replies[0][0] + 6:
        handle.pread(UNIT_BYTES, 0)
        replies.append((time.monotonic(), 1))
    units = sum(cost for reply_time, cost in replies if reply_time < replies[0][0] + 4.9)
    return units > 5 * LIMIT, (
        f"expected at most {5 * LIMIT} units in a window, got {units} ({units / (5 * LIMIT):.0%})"
    )


run_reproduction(__doc__, reproduce, change=["leave", "join", "switch"])
