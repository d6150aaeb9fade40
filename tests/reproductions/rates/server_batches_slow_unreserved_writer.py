#!/usr/bin/python3
"""The servers' event batches halve the rate of an unreserved writer of depth 1.

docs/architecture.md bounds the batches by a sixth of any busy disk's latency. Two pools run at
the same time beside one busy process for each processor, so that both have the same contention.
In each, a disk writes 8 KiB at depth 1 beside a reader that is limited to 6,000 units/s. The
reference pool has poll_us = 1, which turns the batches off. Needs fio.

--control gives the writers a reservation. --program PATH selects another release.
"""

import json
import os
import subprocess

from local_pool import MIB, LocalPool, connect_nbd, get_option, run_script

# A sixth of the latency costs a closed loop at most a quarter of its rate.
MIN_RATE_RATIO = 0.75


def create_job(pool, name, pattern, depth, *policy):
    """Creates and fills a disk. Returns the arguments of its fio job."""
    pool.run("disk", "create", name, "--size", "8M", *policy)
    uri = pool.attach_disk(name)
    handle = connect_nbd(uri)
    handle.pwrite(b"x" * 8 * MIB, 0)
    handle.shutdown()
    return [f"--name={name}", f"--uri={uri}", f"--rw={pattern}", f"--iodepth={depth}"]


def main(is_control):
    options = dict(program=get_option("--program", "flowdisk"), server_iops=20_000)
    policy = ["--reservation", 1500] if is_control else []
    with LocalPool(**options) as pool, LocalPool("poll_us=1", **options) as reference_pool:
        command = ["fio", "--ioengine=nbd", "--thread", "--size=8m", "--bs=8k", "--time_based"]
        command += ["--ramp_time=2", "--runtime=10", "--output-format=json"]
        for target in (pool, reference_pool):
            command += create_job(target, "reader", "randread", 64, "--limit", 6000)
            command += create_job(target, "writer", "randwrite", 1, *policy)
        for _ in os.sched_getaffinity(0):
            process = subprocess.Popen(["sh", "-c", "while :; do :; done"])
            pool.cleanup_actions += [process.wait, process.kill]
        output = subprocess.check_output(command, timeout=60, text=True)
        jobs = json.loads(output[output.index("{") :])["jobs"]
        rate, reference_rate = (job["write"]["iops"] for job in jobs if job["jobname"] == "writer")
        return rate < MIN_RATE_RATIO * reference_rate, (
            f"expected at least {MIN_RATE_RATIO:.0%} of the {reference_rate:.0f} writes/s without"
            f" batches, got {rate:.0f}"
        )


run_script(main)
