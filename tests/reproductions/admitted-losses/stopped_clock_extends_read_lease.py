#!/usr/bin/python3
"""A server whose CLOCK_BOOTTIME stands still during a pause serves stale reads (B2).

server-0 and host-0 are cut off together, and server-0 is paused. A hypervisor can hide a pause from
its guest; libfaketime models that for this process only. The disk is forced to host-1, which
overwrites it. host-0's client then reads, and server-0 resumes with its lease. Needs root for the
network namespaces.

--control lets the clock run during the pause.
"""

import pathlib
import signal
import sys
import time

from fake_clock import FAKETIME_PRELOAD
from local_pool import STRIPE_BYTES, create_block, read_labels
from namespace_cluster import Cluster, connect_nbd, run_isolated

OFFSETS = range(0, 16 * STRIPE_BYTES, STRIPE_BYTES)
INITIAL_OFFSET_SECONDS = 100


def main(directory):
    offset_path = pathlib.Path(directory, "clock-offset")

    def set_clock_offset(seconds):
        offset_path.with_suffix(".new").write_text(f"{seconds:+.3f}")
        offset_path.with_suffix(".new").replace(offset_path)

    cluster = Cluster(directory, range(4), host_count=2, server_size="64M")
    set_clock_offset(INITIAL_OFFSET_SECONDS)
    cluster.kill_node("server-0")
    time.sleep(1)
    cluster.start_node(
        "server-0",
        [
            "env",
            f"LD_PRELOAD={FAKETIME_PRELOAD}",
            "FAKETIME_NO_CACHE=1",
            f"FAKETIME_TIMESTAMP_FILE={offset_path}",
            "FAKETIME_DONT_FAKE_MONOTONIC=0",
        ],
    )
    time.sleep(8)
    cluster.run_cli("wait", "--timeout", "60")
    fenced_handle = connect_nbd(cluster.create_disk("vm", "4M", "host-0"))
    for offset in OFFSETS:
        fenced_handle.pwrite(create_block("old"), offset)
    time.sleep(2)

    cluster.signal_node("server-0", signal.SIGSTOP)
    pause_time = time.monotonic()
    cluster.set_rules(cluster.create_isolation_rules(["server-0", "host-0"], (0, 1, 2)))
    handle = connect_nbd(
        cluster.run_cli("disk", "attach", "vm", "--host", "host-1", "--force").strip()
    )
    for offset in OFFSETS:
        handle.pwrite(create_block("new"), offset)
    pause_seconds = time.monotonic() - pause_time
    if "--control" not in sys.argv:
        set_clock_offset(INITIAL_OFFSET_SECONDS - pause_seconds + 0.01)
    cluster.signal_node("server-0", signal.SIGCONT)
    stale_count = read_labels(fenced_handle, OFFSETS, 8).count("old")
    cluster.kill_node("server-0")
    for prefix in ("faketime_shm_", "sem.faketime_sem_"):
        pathlib.Path(f"/dev/shm/{prefix}{cluster.processes['server-0'].pid}").unlink(
            missing_ok=True
        )
    print(
        f"expected 0 stale reads after a pause of {pause_seconds:.1f} s, got {stale_count} of"
        f" {len(OFFSETS)}"
    )
    return int(stale_count > 0)


run_isolated(main)
