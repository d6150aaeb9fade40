#!/usr/bin/python3
"""Compares the agent's CPU time per verified request over NBD and over vhost-user-blk."""

import argparse
import statistics
import time

from scenario_load import ScenarioLoad, get_process_id, sleep_until, start_cluster
from storage_system import read_cpu_seconds

PROTOCOLS = ("nbd", "vhost-user")
SCENARIO = """
[cluster]
hosts = 1
server_iops = 0

[[group]]
name = "vm"
count = 1
working_set = "64M"
sizes = "8K"
prefill = false
read_back = false
"""
# The settings of the group. Both front ends get the same queue depth. The default size is 8 KiB.
JOBS: dict[str, dict[str, float | str]] = {
    "read, depth 1": {"queue_depth": 1, "write_share": 0},
    "read, depth 16": {"queue_depth": 16, "write_share": 0},
    "write, depth 16": {"queue_depth": 16, "write_share": 1},
    "30% writes, depth 64": {"queue_depth": 64, "write_share": 0.3},
    "30% writes, 5,000/s": {"queue_depth": 16, "write_share": 0.3, "rate": 5000},
    "1 MiB read, depth 8": {"queue_depth": 8, "write_share": 0, "sizes": '"1M"'},
    "1 MiB write, depth 8": {"queue_depth": 8, "write_share": 1, "sizes": '"1M"'},
}


def measure_job(
    load: ScenarioLoad, agent_id: int, settings: list[str], seconds: int
) -> tuple[float, float]:
    """Returns the microseconds of CPU time per request, of all threads, and the requests/s."""
    start_time = time.time() + 1
    load.start_load(start_time, [*settings, f"duration={seconds}"])
    sleep_until(start_time - 0.1)
    start_cpu_seconds = read_cpu_seconds([agent_id])
    request_count = load.finish_load()["requests"]
    cpu_seconds = read_cpu_seconds([agent_id]) - start_cpu_seconds
    return cpu_seconds / request_count * 1e6, request_count / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="alternating, of each front end")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--job", action="append", choices=JOBS)
    parser.add_argument("--protocol", action="append", choices=PROTOCOLS)
    options = parser.parse_args()
    protocols = options.protocol or PROTOCOLS
    with start_cluster(hosts=1, server_iops=0, server_size="1G") as cluster:
        load = ScenarioLoad(cluster, SCENARIO, host_count=1)
        agent_id = get_process_id(cluster, "host-0")
        load.start_load(time.time() + 5, ["group.vm.prefill=true", "duration=1"])
        load.finish_load()
        print("| Job | Front end | CPU us per request: median (range) | Requests/s |")
        print("| --- | --- | --- | --- |")
        for name in options.job or JOBS:
            settings = [f"group.vm.{key}={value}" for key, value in JOBS[name].items()]
            results: dict[str, list[tuple[float, float]]] = {key: [] for key in protocols}
            for protocol in protocols * options.runs:
                protocol_settings = [*settings, f'protocol="{protocol}"']
                results[protocol].append(
                    measure_job(load, agent_id, protocol_settings, options.seconds)
                )
            for protocol in protocols:
                costs, rates = zip(*results[protocol])
                print(
                    f"| {name} | {protocol} | {statistics.median(costs):.1f} ({min(costs):.1f} to "
                    f"{max(costs):.1f}) | {statistics.median(rates):,.0f} |",
                    flush=True,
                )


if __name__ == "__main__":
    main()
