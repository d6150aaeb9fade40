#!/usr/bin/python3
"""With 8,192 groups, `server undrain` blocks the leading manager's event loop for minutes (O21).

The pool is empty and has no fault. The script reports the manager's CPU time, which other load does
not change.

--control uses the default of 480 groups. --groups and --servers change the pool.
"""

import time

import psutil

from local_pool import LocalPool, get_option, run_script


def main(is_control):
    group_count = 480 if is_control else get_option("--groups", 8192)
    with LocalPool(f"pool.group_count={group_count}", servers=get_option("--servers", 3)) as pool:
        manager = psutil.Process(pool.get_process_ids()["manager-0"])
        pool.run("server", "drain", "server-2")
        time.sleep(2)
        start_seconds = manager.cpu_times().user
        undrain_status = pool.run(
            "server", "undrain", "server-2", check=False, prefix=["timeout", "25"]
        ).returncode
        is_responsive = pool.run("status", check=False, prefix=["timeout", "5"]).returncode == 0
        cpu_seconds = manager.cpu_times().user - start_seconds
        pool.control("kill", "manager-0")
        return (
            undrain_status != 0 or cpu_seconds > 5,
            (
                f"expected an undrain within 5 s of CPU time, got status {undrain_status} and"
                f" {cpu_seconds:.1f} s; the manager answers afterwards: {is_responsive}"
            ),
        )


run_script(main)
