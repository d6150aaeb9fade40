#!/usr/bin/python3
"""A lasting miss of 25% or more has status ok and no event if the client's queue depth varies.

Three disks reserve 88% of three servers, and one server is killed, so each gets about 75% of its
reservation. fio keeps 12 reads in flight on each disk, and one more read arrives every 2 s, like a
guest's background task. The agent takes 13 for the client's queue size, never sees that queue full,
and therefore sees no demand. The check starts 15 s after the fault. --control leaves the extra
read out. --speed also slows the remaining devices.
"""

import subprocess
import time

from rate_harness import KIB, READ, Cluster, NbdClient, run_main, start_thread

DISK_COUNT = 3
SERVER_IOPS = 1500
RESERVATION = int(0.88 * SERVER_IOPS)
SECONDS = 30


def send_extra_reads(client):
    for _ in range(SECONDS):
        client.submit_request(READ, 8 * KIB)
        time.sleep(2)


def start_fio(path, log_prefix):
    options = dict(name="load", ioengine="nbd", uri=f"nbd+unix:///?socket={path}", rw="randread")
    options |= dict(bs="8k", iodepth=12, time_based=1, runtime=SECONDS + 25)
    options |= dict(write_iops_log=log_prefix, log_unix_epoch=1)
    command = ["fio", *(f"--{name}={value}" for name, value in options.items())]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def count_completions(log_path, start_time, end_time):
    times = [int(line.split(",")[0]) / 1000 for line in log_path.read_text().splitlines()]
    return sum(start_time <= entry < end_time for entry in times)


def run_test(arguments):
    with Cluster(server_iops=SERVER_IOPS) as cluster:
        paths = [
            cluster.add_disk(f"disk-{index}", "host-0", "--reservation", RESERVATION)
            for index in range(DISK_COUNT)
        ]
        processes = [start_fio(path, cluster.root / str(index)) for index, path in enumerate(paths)]
        try:
            for path in [] if arguments.control else paths:
                start_thread(send_extra_reads, NbdClient(path, depth=1))
            time.sleep(5)
            cluster.control("kill", "server-2")
            cluster.control("slow", "server-0", "server-1", "--speed", arguments.speed)
            time.sleep(15)
            earlier_count = len(cluster.list_unmet_events())
            start_time = time.time()
            statuses = []
            while time.time() < start_time + SECONDS:
                statuses += [flow["status"] for flow in cluster.run_json("flow", "list")]
                time.sleep(1)
            event_count = len(cluster.list_unmet_events()) - earlier_count
            if any(process.wait(timeout=30) for process in processes):
                raise RuntimeError("fio failed")
        finally:
            for process in processes:
                process.terminate()
        best_share = max(
            count_completions(log_path, start_time, start_time + SECONDS)
            for log_path in cluster.root.glob("*_iops*.log")
        ) / (SECONDS * RESERVATION)
        print("events in the first 15 s:", earlier_count)
    return (
        best_share < 0.95 and statuses.count("ok") > len(statuses) / 2,
        (
            f"expected status unmet and events while the best disk gets {best_share:.0%} of its "
            f"reservation, got ok in {statuses.count('ok')} of {len(statuses)} samples and "
            f"{event_count} events in {SECONDS} s"
        ),
    )


run_main(run_test, __doc__, lambda parser: parser.add_argument("--speed", type=float, default=1))
