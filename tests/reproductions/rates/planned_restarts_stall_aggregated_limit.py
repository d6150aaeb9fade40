#!/usr/bin/python3
"""Planned restarts stall the disks of an aggregated limit (FAIL-30; B3, A20).

The three servers restart in turn with SIGTERM, each after `flowdisk wait`, so every group always
has a current copy. One disk of an aggregated policy reads far below its limit, beside a disk with
its own limit.
--control makes the policy dedicated. --interval SECONDS adds a pause after each restart, --rounds N
sets the number of restarts of each server, and --bound SECONDS the longest permitted stall.
--idle keeps the disks idle until each server has restarted once.
"""

import multiprocessing
import sys
import time
from typing import Any

from local_pool import BLOCK_BYTES, LocalPool, connect_nbd, get_option, run_script

# Each policy has its ledger in one group, so several cover every pair of servers.
POLICY_COUNT = 6


def read_blocks(uri: str, longest_stall: Any, is_stopped: Any) -> None:
    handle = connect_nbd(uri)
    while not is_stopped.wait(0.02):
        start = time.monotonic()
        handle.pread(BLOCK_BYTES, 0)
        longest_stall.value = max(longest_stall.value, time.monotonic() - start)


def restart_servers(pool: LocalPool) -> None:
    for server in pool.servers:
        pool.run("wait")
        pool.control("stop", "--planned", server)
        pool.control("start", server)
        time.sleep(get_option("--interval", 0.0))


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool("pool.group_count=12", server_iops=0, server_size="32M") as pool:
        policy_type = "dedicated" if is_control else "aggregated"
        names = [f"tenant{index}" for index in range(POLICY_COUNT)]
        for name in names:
            pool.run("policy", "create", name, "--type", policy_type, "--limit", 1000)
            pool.run("disk", "create", name, "--size", "1M", "--policy", name)
        pool.run("disk", "create", "own", "--size", "1M", "--limit", 1000)
        is_stopped = multiprocessing.Event()
        stalls = {name: multiprocessing.Value("d") for name in (*names, "own")}
        readers = [
            multiprocessing.Process(
                target=read_blocks, args=(pool.attach_disk(name), stall, is_stopped), daemon=True
            )
            for name, stall in stalls.items()
        ]
        is_idle = "--idle" in sys.argv
        time.sleep(8)  # A new pool's ledgers grant nothing for 6 s.
        if is_idle:
            restart_servers(pool)
        for reader in readers:
            reader.start()
        time.sleep(0 if is_idle else 2)
        start = time.monotonic()
        for _ in range(get_option("--rounds", 5)):
            restart_servers(pool)
        duration = time.monotonic() - start
        is_stopped.set()
        for reader in readers:
            reader.join(30)
        bound = get_option("--bound", 10.0)
        seconds = {name: round(stall.value, 1) for name, stall in stalls.items()}
        return (
            max(seconds.values()) > bound or any(reader.exitcode != 0 for reader in readers),
            f"expected stalls of at most {bound} s in {duration:.0f} s of restarts, got {seconds}",
        )


run_script(main)
