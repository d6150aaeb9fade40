#!/usr/bin/python3
"""Compares the rate and the agents' CPU time per verified request over NBD and vhost-user-blk.

The defaults are the cluster, disks and cores of compare.py. The stores are in TMPDIR.
"""

import argparse
import os
import time

from compare import format_range
from scenario_load import ScenarioLoad, get_process_id, sleep_until, start_cluster
from storage_system import DISK_BYTES, DISK_COUNT, SERVER_BYTES, read_cpu_seconds

PROTOCOLS = ("nbd", "vhost-user")
SCENARIO = """
[cluster]
hosts = {host_count}
server_iops = 0

[[group]]
name = "vm"
count = {disk_count}
working_set = "{disk_bytes}"
sizes = "8K"
prefill = false
read_back = false
"""
LARGE_REQUESTS = {"sizes": '"1M"', "sequential": "true"}
# The settings of the group. Both front ends get the same queue depth. The default size is 8 KiB.
JOBS: dict[str, dict[str, float | str]] = {
    "read": {"queue_depth": 64, "write_share": 0},
    "write": {"queue_depth": 64, "write_share": 1},
    "write-zipf": {"queue_depth": 64, "write_share": 1, "zipf": 1.2},
    "read-1m": {"queue_depth": 8, "write_share": 0, **LARGE_REQUESTS},
    "write-1m": {"queue_depth": 8, "write_share": 1, **LARGE_REQUESTS},
    "read-depth1": {"queue_depth": 1, "write_share": 0},
    "mix-paced": {"queue_depth": 16, "write_share": 0.3, "rate": 1000},
}


def measure_job(
    load: ScenarioLoad, agent_ids: list[int], settings: list[str], seconds: int
) -> tuple[float, float]:
    """Returns the microseconds of CPU time per request, of all threads, and the requests/s."""
    start_time = time.time() + 1
    load.start_load(start_time, [*settings, f"duration={seconds}"])
    sleep_until(start_time - 0.1)
    start_cpu_seconds = read_cpu_seconds(agent_ids)
    request_count = load.finish_load()["requests"]
    cpu_seconds = read_cpu_seconds(agent_ids) - start_cpu_seconds
    return cpu_seconds / request_count * 1e6, request_count / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="alternating, of each front end")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--job", action="append", choices=JOBS)
    parser.add_argument("--protocol", action="append", choices=PROTOCOLS)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--disks", type=int, default=DISK_COUNT)
    parser.add_argument("--cores", type=int, default=16, help="for the cluster and the load")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    scenario = SCENARIO.format(
        host_count=options.hosts, disk_count=options.disks, disk_bytes=DISK_BYTES
    )
    protocols = options.protocol or PROTOCOLS
    with start_cluster(hosts=options.hosts, server_iops=0, server_size=SERVER_BYTES) as cluster:
        thread_count = -(-options.disks // options.hosts)
        load = ScenarioLoad(cluster, scenario, options.hosts, thread_count)
        agent_ids = [get_process_id(cluster, host) for host in load.hosts]
        load.start_load(time.time() + 5, ["group.vm.prefill=true", "duration=1"])
        load.finish_load()
        print("| Job | Front end | Requests/s | Agents' CPU us per request |")
        print("| --- | --- | --- | --- |")
        for name in options.job or JOBS:
            settings = [f"group.vm.{key}={value}" for key, value in JOBS[name].items()]
            results: dict[str, list[tuple[float, float]]] = {key: [] for key in protocols}
            for protocol in protocols * options.runs:
                protocol_settings = [*settings, f'protocol="{protocol}"']
                results[protocol].append(
                    measure_job(load, agent_ids, protocol_settings, options.seconds)
                )
            for protocol in protocols:
                costs, rates = zip(*results[protocol])
                cells = [name, protocol, format_range(list(rates)), format_range(list(costs), 1)]
                print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
