#!/usr/bin/python3
"""`server drain` of a stopped server is accepted although the data does not fit (O21, B3).

Four servers with default settings are filled until ENOSPC, and one is drained. A second one is
stopped, drained and started again. All servers then run, and the script overwrites the disk.

--control drains the second server while it runs, which is refused.
"""

import time

from local_pool import LocalPool, run_script, wait_until
from request_probe import TIMEOUT_SECONDS, describe_status, fill_pool, overwrite_range


def main(is_control):
    with LocalPool("pool.group_count=96", servers=4, server_size="64M") as pool:
        _, handle, byte_count = fill_pool(pool)
        time.sleep(2)
        pool.run("server", "drain", "server-0", "--wait", "--allow-overcommit")
        if not is_control:
            pool.control("stop", "server-1")
            wait_until(lambda: pool.get_status()["servers_up"] == 3, "server-1 is evicted")
        result = pool.run("server", "drain", "server-1", check=False)
        print(f"server drain: status {result.returncode} {result.stderr.strip()}")
        if not is_control:
            pool.control("start", "server-1")
        time.sleep(15)
        offset, results = overwrite_range(handle, byte_count)
        print(describe_status(pool))
        print(pool.run("server", "list").stdout)
        outcome = (
            "all overwrites completed"
            if offset is None
            else f"{results} after {TIMEOUT_SECONDS} s at byte {offset}"
        )
        return (
            result.returncode == 0 or offset is not None,
            f"expected a refused drain, got status {result.returncode}; {outcome}",
        )


run_script(main)
