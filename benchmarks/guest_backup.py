#!/usr/bin/python3
"""Backs up a guest's database from another host, during a storm and the crash of a server.

The guest commits SQLite transactions beside a verifying load, and counts that load's completions.
A second guest checks the restored databases. Exits with 1 if the first misses a 5 s window.
"""

import argparse
import sys
import tempfile
import threading
import time
from pathlib import Path

from guest_storm import BLOCK_COUNT, READ_PERCENT, SERVER_COUNT, STORM, list_window_rates
from scenario_load import ScenarioLoad, sleep_until, start_cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
from database_backup import DatabaseBackup  # noqa: E402
from local_cluster import Cluster  # noqa: E402

# The guest's two CPUs each keep this many requests in flight.
QUEUE_DEPTH = 32
CRASH_DELAY_SECONDS = 0.5


def take_backups(cluster: Cluster, backup: DatabaseBackup, guest: object) -> None:
    for name, base in [("full", None), ("incremental", "full")]:
        backup.take_snapshot(guest, name)
        if base is None:
            threading.Timer(CRASH_DELAY_SECONDS, cluster.control, ["kill", "server-1"]).start()
        start_time = time.monotonic()
        copied_bytes = backup.export_snapshot(name, base)
        print(f"{name}: {copied_bytes / 2**20:.0f} MiB in {time.monotonic() - start_time:.1f} s")
    cluster.run("snapshot", "delete", "db@full")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60, help="of the storm")
    parser.add_argument("--reservation", type=int, default=2000)
    parser.add_argument("--server-iops", type=int, default=5000)
    options = parser.parse_args()
    with (
        start_cluster(
            servers=SERVER_COUNT, server_iops=options.server_iops, server_size="2G"
        ) as cluster,
        tempfile.TemporaryDirectory(prefix="vm-") as directory,
    ):
        scenario = STORM.format(server_count=SERVER_COUNT, server_iops=options.server_iops)
        storm = ScenarioLoad(cluster, scenario, host_count=2)
        backup = DatabaseBackup(cluster, Path(directory), reservation=options.reservation)
        with backup.start_guest("vm", ["db"], "host-0") as guest:
            backup.start_transactions(guest)
            start_time = time.time() + 5
            storm.start_load(start_time, [f"duration={options.seconds}", "storm={start=3}"])
            sleep_until(start_time + 1)
            load = f"load /dev/vda1 {BLOCK_COUNT} {QUEUE_DEPTH} {READ_PERCENT}"
            guest.run_command(f"{load} {options.seconds - 2} >/log &")
            sleep_until(start_time + 8)
            take_backups(cluster, backup, guest)
            if time.time() > start_time + options.seconds - 2:
                raise RuntimeError(f"the backups outlasted --seconds {options.seconds}")
            rates = list_window_rates(guest.run_command("wait $! && tail -n 1 /log"))
            storm_units = storm.finish_load()["storm_device_units"]
        for name, count in backup.verify_restores().items():
            first, last = backup.commit_bounds[name]
            print(f"{name}: restored {count} transactions, expected {first} to {last}")
    met_count = sum(rate >= options.reservation for rate in rates)
    print(
        f"windows met: {met_count} of {len(rates)}; lowest {min(rates):,.0f} IOPS; "
        f"storm {storm_units:,.0f} device units/s"
    )
    return 0 if met_count == len(rates) else 1


if __name__ == "__main__":
    sys.exit(main())
