#!/usr/bin/python3
"""Runs a Linux guest with a reservation in a backup storm, over vhost-user-blk and over NBD.

The guest verifies its data and counts its own completions. Exits with 1 if it misses a 5 s window
over vhost-user-blk.
"""

import argparse
import bisect
import re
import sys
import tempfile
import time
from pathlib import Path

from scenario_load import ScenarioLoad, sleep_until, start_cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
import console_guest  # noqa: E402
from local_cluster import Cluster, get_socket_path  # noqa: E402

WINDOW_MICROSECONDS = 5_000_000
SERVER_COUNT = 4
READ_PERCENT = 70
BLOCK_COUNT = 2048
# A block's first request is a write, and an emulated CPU first translates the code.
WARM_UP_SECONDS = 2
STORM = """
unaligned_share = 0.25

[cluster]
hosts = 2
servers = {server_count}
server_iops = {server_iops}

[[group]]
name = "backup"
count = 16
sizes = "256K"
sequential = true
write_share = 0.5
working_set = "4M"
"""


def list_window_rates(load_output: str) -> list[float]:
    """The guest's load prints times in microseconds with the completions until then."""
    samples = [(int(t), int(n)) for t, n in re.findall(r"(\d+):(\d+)", load_output)]
    times = [sample_time for sample_time, _ in samples]
    rates = []
    for start_time, start_count in samples:
        end_index = bisect.bisect_left(times, start_time + WINDOW_MICROSECONDS)
        if start_time >= WARM_UP_SECONDS * 1e6 and end_index < len(samples):
            end_time, end_count = samples[end_index]
            rates.append((end_count - start_count) / (end_time - start_time) * 1e6)
    return rates


def list_disk_options(cluster: Cluster, protocol: str) -> list[str]:
    address = cluster.attach_disk("vm", protocol=protocol)
    if protocol == "vhost-user":
        return list(console_guest.list_vhost_user_options(address))
    node = f"nbd,node-name=disk0,server.type=unix,server.path={get_socket_path(address)}"
    return ["-blockdev", node, "-device", "virtio-blk-pci,drive=disk0"]


def run_guest(
    cluster: Cluster, storm: ScenarioLoad, protocol: str, options: argparse.Namespace
) -> bool:
    """Prints one row. Returns true if every window was met."""
    with tempfile.TemporaryDirectory(prefix="vm-") as name:
        directory = Path(name)
        guest = console_guest.ConsoleGuest(
            directory / "vm",
            console_guest.build_console_initramfs(directory),
            *list_disk_options(cluster, protocol),
            cpu_count=options.cpus,
            accelerator=options.accel,
        )
        try:
            guest.run_command("true")
            seconds = WARM_UP_SECONDS + options.seconds
            start_time = time.time() + 5
            storm.start_load(start_time, [f"duration={seconds + 2}", "storm={start=3}"])
            sleep_until(start_time + 1)
            output = guest.run_command(
                f"load /dev/vda {BLOCK_COUNT} {options.depth // options.cpus} {READ_PERCENT} "
                f"{seconds} >/log; tail -n 1 /log"
            )
            storm_units = storm.finish_load()["storm_device_units"]
        finally:
            guest.process.terminate()
            guest.process.wait()
    rates = list_window_rates(output)
    met_count: int = sum(rate >= options.reservation for rate in rates)
    print(
        f"| {protocol} | {met_count} of {len(rates)} | {min(rates):,.0f} | "
        f"{sum(rates) / len(rates):,.0f} | {storm_units:,.0f} |",
        flush=True,
    )
    return met_count == len(rates)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="alternating, of each front end")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--reservation", type=int, default=20_000)
    parser.add_argument("--server-iops", type=int, default=15_000)
    parser.add_argument("--depth", type=int, default=256, help="of all CPUs; at most 128 each")
    parser.add_argument("--cpus", type=int, default=4)
    parser.add_argument("--accel", default="tcg", help="QEMU's accelerator, such as kvm")
    options = parser.parse_args()
    with start_cluster(
        servers=SERVER_COUNT, server_iops=options.server_iops, server_size="1G"
    ) as cluster:
        scenario = STORM.format(server_count=SERVER_COUNT, server_iops=options.server_iops)
        storm = ScenarioLoad(cluster, scenario, host_count=2)
        cluster.run("disk", "create", "vm", size="1G", reservation=options.reservation)
        print("| Front end | Windows met | Lowest IOPS | Mean IOPS | Backups, device units/s |")
        print("| --- | --- | --- | --- | --- |")
        is_met = True
        for _ in range(options.runs):
            is_met &= run_guest(cluster, storm, "vhost-user", options)
            run_guest(cluster, storm, "nbd", options)
    return 0 if is_met else 1


if __name__ == "__main__":
    sys.exit(main())
