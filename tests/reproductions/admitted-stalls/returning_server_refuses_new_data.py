#!/usr/bin/python3
"""New data gets ENOSPC in a half-empty pool while a server catches up (B3, S2, S4).

One of four servers fails in a full pool. Half of the data is then trimmed, and the rest is
overwritten. When the server returns, the trimmed data counts towards its data limit until the
catch-up reaches it. The few groups and the slow device stand for a realistic amount of data.

--control trims before the failure.
"""

import time

from local_pool import BLOCK_BYTES, MIB, STRIPE_BYTES, LocalPool, connect_nbd, run_script
from request_probe import run_request, run_requests, write_range

BATCH_BYTES = 32 * BLOCK_BYTES
MEASUREMENT_SECONDS = 20


def fill_disk(handle):
    """Returns the offset from which no write of a batch has succeeded."""
    offset = 0
    while "ok" in run_requests(handle, "write", range(offset, offset + BATCH_BYTES, BLOCK_BYTES)):
        offset += BATCH_BYTES
    return offset


def main(is_control):
    with LocalPool("pool.group_count=12", servers=4) as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "1G"))
        other_handle = connect_nbd(pool.create_attached_disk("other", "1G"))
        kept_bytes = fill_disk(handle) // 2 // MIB * MIB
        time.sleep(2)
        server = max(pool.get_json("server", "list"), key=lambda entry: entry["used_bytes"])["name"]
        if is_control:
            handle.trim(2 * kept_bytes, kept_bytes)
        pool.control("kill", server)
        pool.wait_for_rebuild(3)
        handle.trim(2 * kept_bytes, kept_bytes)
        write_range(handle, kept_bytes)
        time.sleep(2)
        free_mib = pool.get_status()["free_bytes"] // MIB

        pool.control("slow", *pool.servers, "--speed", 0.05)
        pool.control("start", server)
        write_count, error_times = 0, []
        deadline = time.monotonic() + MEASUREMENT_SECONDS
        while time.monotonic() < deadline:
            write_count += 1
            if run_request(other_handle, "write", write_count * STRIPE_BYTES) == "ENOSPC":
                error_times.append(time.monotonic())
            time.sleep(0.02)
        error_seconds = error_times[-1] - error_times[0] if error_times else 0
        return bool(error_times), (
            f"expected no ENOSPC with {free_mib} MiB free, got {len(error_times)} in"
            f" {write_count} writes of 4 KiB, over {error_seconds:.1f} s"
        )


run_script(main)
