#!/usr/bin/python3
"""Hosts keep connecting to removed servers, so replacements under one name exhaust the connection
cap.

server-2 is drained, removed, erased and added again --cycles times while a client runs.
--control erases and restarts it without the removal.
"""

import time

import psutil

from local_pool import LocalPool, get_option, run_script
from pool_load import StallProbe


def main(is_control):
    with LocalPool() as pool:
        probe = StallProbe(pool, pool.create_attached_disk("data", "32M"))
        agent = psutil.Process(pool.get_process_ids()["host-0"])
        for cycle in range(get_option("--cycles", 3 if is_control else 12)):
            if not is_control:
                pool.run("server", "drain", "server-2", "--wait")
                pool.run("server", "remove", "server-2")
            pool.control("wipe", "server-2")
            if not is_control:
                pool.run("server", "add", "server-2")
            pool.control("start", "server-2")
            pool.wait_until_ready()
            print(
                (
                    f"cycle {cycle + 1}: {len(agent.connections('tcp'))} connections, stall"
                    f" {probe.take_longest_stall()} s,"
                    f" {len(pool.read_log('host-0').splitlines())} log lines"
                ),
                flush=True,
            )
        time.sleep(3)
        line_count = len(pool.read_log("host-0").splitlines())
        time.sleep(15)
        lines = pool.read_log("host-0").splitlines()[line_count:]
        print(
            *lines[-4:],
            *pool.read_log("server-2").splitlines()[-3:],
            pool.get_status()["problems"],
            pool.run("host", "list").stdout,
            sep="\n",
        )
        failure_count = sum("failed" in line for line in lines)
        return (
            failure_count > 0,
            (
                f"expected no failed connection in a healthy pool, got {failure_count} in 15 s "
                f"(stall {probe.take_longest_stall()} s, {probe.error_count.value} errors)"
            ),
        )


run_script(main)
