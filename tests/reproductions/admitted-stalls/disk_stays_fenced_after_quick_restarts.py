#!/usr/bin/python3
"""A returning server fences a disk's only owner, and the running client gets EIO until `disk
attach` (B3).

Quick restarts put the session counter ahead of the clock. The last two sessions reach only
server-0, which fails. The agent loses its state file and chooses a lower counter. It serves I/O
until server-0 returns.

--variant clock gets the lead from one start with a calendar clock 1 h ahead instead (D15; needs
faketime).
--control keeps the state file.
"""

import os
import signal
import time

from fake_clock import FAKETIME_PRELOAD
from local_pool import LocalPool, SetupError, get_option, reconnect_nbd, run_script
from request_probe import run_requests

OFFSETS = range(0, 12 << 16, 1 << 16)


def restart_agent(pool, prefix=()):
    pool.control("kill", "host-0")
    pool.control("start", "host-0", prefix=prefix)
    time.sleep(0.15)


def main(is_control):
    with LocalPool("pool.group_count=12", server_size="64M") as pool:
        uri = pool.create_attached_disk("vm", "4M")
        if get_option("--variant", "restarts") == "clock":
            restart_agent(
                pool,
                [
                    "env",
                    f"LD_PRELOAD={FAKETIME_PRELOAD}",
                    "FAKETIME=+1h",
                    "DONT_FAKE_MONOTONIC=1",
                ],
            )
            run_requests(reconnect_nbd(uri), "write", OFFSETS)
        else:
            for _ in range(14):
                restart_agent(pool)
        process_ids = pool.get_process_ids()
        for server in pool.servers[1:]:
            os.kill(process_ids[server], signal.SIGSTOP)
        for _ in range(2):
            restart_agent(pool)
        pool.control("kill", "host-0", "server-0")
        for server in pool.servers[1:]:
            os.kill(process_ids[server], signal.SIGCONT)
        if not is_control:
            pool.control("wipe", "host-0")
        pool.control("start", "host-0")
        handle = reconnect_nbd(uri)
        if set(results := run_requests(handle, "write", OFFSETS)) != {"ok"}:
            raise SetupError(f"writes before the return of server-0 gave {results}")
        pool.control("start", "server-0")
        pool.wait_until_ready()
        results = run_requests(handle, "write", OFFSETS)
        time.sleep(10)
        print(
            "reads on a new connection 10 s later:",
            run_requests(reconnect_nbd(uri), "read", OFFSETS),
        )
        print("health:", pool.get_status()["health"], pool.get_status()["problems"])
        print(
            "reads after `disk attach`:",
            run_requests(reconnect_nbd(pool.attach_disk("vm")), "read", OFFSETS),
        )
        return (
            set(results) != {"ok"},
            f"expected 12 successful writes after the server's return, got {results}",
        )


run_script(main)
