#!/usr/bin/python3
"""Measures the real manager and etcd under the reports of synthetic hosts. Prints JSON."""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
from local_cluster import Cluster, wait_until  # noqa: E402
from synthetic_fleet import create_attached_disks, make_disks, run_synthetic_hosts  # noqa: E402

# At the synthetic flows' mean write share of one half, this is 75% of the devices.
RESERVED_FRACTION = 0.5
TIMED_TARGETS = (
    "/v1/status",
    "/v1/flows?order=attention&limit=50",
    "/v1/flows?limit=1000",
    "/v1/disks?limit=1000",
    "/metrics",
)


def measure_seconds(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return round(time.monotonic() - start, 4)


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_resident_mebibytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20


def measure_request_seconds(cluster: Cluster, target: str) -> float:
    """Returns the median, which includes a TLS handshake and the client's parsing."""
    url, context = cluster.get_leader_url(), cluster.create_tls_context()

    def send_request() -> None:
        status, response = cluster.send_request("GET", target, url=url, context=context)
        assert status == 200, response

    return statistics.median(measure_seconds(send_request) for _ in range(5))


def measure_manager(cluster: Cluster, options: argparse.Namespace) -> dict[str, object]:
    def wait_until_active() -> None:
        wait_until(lambda: cluster.get_status()["flows"]["ok"] == options.disks, "all flows are ok")

    status = cluster.get_status()
    disks = make_disks(options.disks, RESERVED_FRACTION * status["capacity_device_iops"])
    creation_seconds = measure_seconds(lambda: create_attached_disks(cluster, disks, options.hosts))
    wait_until_active()
    (pid,) = [node["pid"] for node in cluster.list_nodes() if node["name"] == status["leader"]]
    core_percents = []
    for _ in range(3):
        start_cpu_seconds = read_cpu_seconds(pid)
        seconds = measure_seconds(lambda: time.sleep(options.seconds))
        core_percents.append(round(100 * (read_cpu_seconds(pid) - start_cpu_seconds) / seconds, 1))
    final_status = cluster.get_status()
    assert final_status["leader_epoch"] == status["leader_epoch"], "the leader changed"
    assert final_status["flows"]["ok"] == options.disks, final_status["flows"]
    results = {
        "disks": options.disks,
        "hosts": options.hosts,
        "capacity_device_iops": final_status["capacity_device_iops"],
        "create_and_attach_seconds": creation_seconds,
        "leader_core_percents": core_percents,
        "leader_resident_mebibytes": read_resident_mebibytes(pid),
        "request_seconds": {
            target: measure_request_seconds(cluster, target) for target in TIMED_TARGETS
        },
        "disk_list_command_seconds": measure_seconds(lambda: cluster.run("disk", "list")),
    }
    cluster.control("kill", status["leader"])
    results["failover_seconds"] = measure_seconds(wait_until_active)
    results["load_average"] = round(os.getloadavg()[0], 1)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disks", type=int, default=12_000, help="all are attached and active")
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=5, help="of each of three CPU samples")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="flowdisk-benchmark-") as directory:
        cluster = Cluster(directory)
        try:
            cluster.control(
                "up", servers=options.servers, server_iops=75_000, server_size="128M", hosts=0
            )
            with run_synthetic_hosts(cluster, options.hosts):
                print(json.dumps(measure_manager(cluster, options), indent=2))
        finally:
            cluster.control("down", check=False)


if __name__ == "__main__":
    main()
