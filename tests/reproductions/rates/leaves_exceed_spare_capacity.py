#!/usr/bin/python3
"""Leaves take more capacity than the reservations in use allow, so every reserved disk misses (B5).

Five (--slow-servers) of 12 servers, each with its own address, are stopped for 40 ms (--pause-ms)
after every 60 ms, on average. Four disks reserve 1,200 IOPS each (--reservation), which is 80% of
the pool. They write in a closed loop for 60 s, of which the last 25 s count.

--paced writes at the reserved rate, and --light-start at 5% of it for the first 20 s. --program
selects another release: 0.3.0 puts no server on leave, and meets the reservations. --control stops
no server.
"""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time

from local_pool import MIB, LocalPool, connect_nbd, get_option, run_script
from machine_addresses import assign_server_addresses

SERVER_IOPS = 1000
DISK_COUNT = 4
RESERVATION = get_option("--reservation", 1200)


def starve_process(process_id, pause_seconds, stop_event):
    rng = random.Random(process_id)
    while not stop_event.wait(0.06 * rng.uniform(0.5, 1.5)):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(pause_seconds * rng.uniform(0.5, 1.5))
        os.kill(process_id, signal.SIGCONT)


def run_writes(pool, uris, seconds, *options):
    """Returns the IOPS of each disk."""
    output = subprocess.run(
        ["fio", "--ioengine=nbd", "--rw=randwrite", "--bs=8k", "--size=16m", "--iodepth=256"]
        + ["--time_based", "--norandommap", f"--runtime={seconds}", "--output-format=json"]
        + [*options, *(option for uri in uris for option in ("--name=load", f"--uri={uri}"))],
        check=True,
        capture_output=True,
        text=True,
        timeout=seconds + 60,
    ).stdout
    rates = [round(job["write"]["iops"]) for job in json.loads(output[output.index("{") :])["jobs"]]
    servers = pool.get_json("server", "list")
    print(f"IOPS {rates}; groups {[server['group_count'] for server in servers]}")
    for server in servers:
        if server["problem"]:
            print(f"  {server['name']}: {server['problem']}", flush=True)
    return rates


def main(is_control):
    program, stop_event = get_option("--program", "flowdisk"), threading.Event()
    with LocalPool(program=program, servers=12, hosts=2, server_iops=SERVER_IOPS) as pool:
        assign_server_addresses(pool)
        uris = []
        for index in range(DISK_COUNT):
            pool.run("disk", "create", f"gold{index}", "--size", "1G", "--reservation", RESERVATION)
            uris.append(pool.attach_disk(f"gold{index}", f"host-{index % 2}"))
            handle = connect_nbd(uris[-1])
            for offset in range(0, 16 * MIB, MIB):
                handle.pwrite(b"\x5a" * MIB, offset)
            handle.shutdown()
        pool.wait_until_ready()
        process_ids, pause_seconds = pool.get_process_ids(), get_option("--pause-ms", 40) / 1000
        slow_count = 0 if is_control else get_option("--slow-servers", 5)
        threads = [
            threading.Timer(3, starve_process, [process_ids[server], pause_seconds, stop_event])
            for server in pool.servers[2::2][:slow_count]
        ]
        for thread in threads:
            thread.start()
        try:
            rate = RESERVATION if "--paced" in sys.argv else 0
            first_rate = RESERVATION // 20 if "--light-start" in sys.argv else rate
            run_writes(pool, uris, 20, f"--rate_iops={first_rate}")
            rates = run_writes(pool, uris, 25, "--ramp_time=15", f"--rate_iops={rate}")
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
    return min(rates) < 0.98 * RESERVATION, f"expected {RESERVATION} IOPS per disk, got {rates}"


run_script(main)
