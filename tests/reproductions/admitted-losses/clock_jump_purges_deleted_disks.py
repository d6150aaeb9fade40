#!/usr/bin/python3
"""A wrong calendar clock on the leader, for 2 s, purges every recoverable disk (O25).

The manager runs under libfaketime, which changes only its own calendar clock. That clock is 25
hours ahead for 2 s, a few seconds after three disks were deleted.

--control sets it 1 hour ahead.
"""

import time

from fake_clock import FAKETIME_PRELOAD
from local_pool import LocalPool, connect_nbd, create_block, run_script

DISK_NAMES = ["a", "b", "c"]


def main(is_control):
    with LocalPool() as pool:
        offset_path = pool.root / "clock-offset"

        def set_clock_offset(offset):
            offset_path.with_suffix(".new").write_text(offset)
            offset_path.with_suffix(".new").replace(offset_path)

        set_clock_offset("+0")
        pool.control("stop", "manager-0")
        pool.control(
            "start",
            "manager-0",
            prefix=[
                "env",
                f"LD_PRELOAD={FAKETIME_PRELOAD}",
                f"FAKETIME_TIMESTAMP_FILE={offset_path}",
                "FAKETIME_NO_CACHE=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
            ],
        )
        pool.wait_until_ready()
        for name in DISK_NAMES:
            handle = connect_nbd(pool.create_attached_disk(name, "4M"))
            handle.pwrite(create_block(name), 0)
            handle.shutdown()
            pool.run("disk", "detach", name)
            pool.run("disk", "delete", name)
        set_clock_offset("+1h" if is_control else "+25h")
        time.sleep(2)
        set_clock_offset("+0")
        time.sleep(2)
        for event in pool.get_json("event", "list", "--type", "disk_purged"):
            print(event["message"])
        lost_count = sum(
            pool.run("disk", "recover", name, check=False).returncode != 0 for name in DISK_NAMES
        )
        return (
            lost_count > 0,
            f"expected {len(DISK_NAMES)} recoverable disks, got {lost_count} purged",
        )


run_script(main)
