#!/usr/bin/env python3
"""One of 12 servers drops to 42% speed with 86% of the remaining capacity reserved. After 10 s all
windows must hold (B5).

--control slows no server.
"""
import sys
import time

from acceptance import finish, start_cluster, start_storm

with start_cluster("--servers", 12, "--hosts", 3, "--server-iops", 2000) as cluster:
    uris = [
        cluster.create_disk(
            f"payment-{index}",
            f"host-{2 * (index % 2)}",
            "--reservation",
            1640,
            "--allow-overcommit",
        )
        for index in range(8)
    ]
    storm = start_storm(cluster, 41)
    payments = [
        cluster.start_load(f"payment-{index}", uri, 40, rw="randrw", rwmixwrite=50, size="64m")
        for index, uri in enumerate(uris)
    ]
    time.sleep(8)
    cluster.control("slow", "server-3", "--speed", 1 if "--control" in sys.argv else 0.42)
    worst_rate = min(min(load.wait().get_window_rates(18500)) for load in payments)
    longest_gap = max(
        max(b - a for a, b in zip(load.times_ms, load.times_ms[1:]))
        for load in (load.wait() for load in storm)
    )
    finish(
        worst_rate >= 1640 and longest_gap <= 10000,
        f"worst window {worst_rate:.0f}/1640; longest backup stall {longest_gap / 1000:.1f} s",
    )
