#!/usr/bin/python3
"""Times the rebuild of a killed server, on a new local cluster for each layout."""

import argparse
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from fio_jobs import JOBS, SECTOR_CHECKSUMS, Job, run_fio
from flowdisk_system import FlowdiskSystem, parse_options, start_flowdisk
from storage_system import DISK_BYTES, DISK_COUNT, wait_until

UNIT_BYTES = 8192


@dataclass(frozen=True)
class Layout:
    write_job: Job
    read_job: Job
    stored_bytes: int
    # The data that one device unit copies.
    unit_bytes: int


LAYOUTS = {
    "sequential": Layout(JOBS["write-1m"], JOBS["read-1m"], DISK_BYTES, UNIT_BYTES),
    "adjacent-4k": Layout(Job("randwrite", "4k"), JOBS["read-1m"], DISK_BYTES, UNIT_BYTES),
    "scattered-4k": Layout(Job("write:4k", "4k"), Job("read:4k", "4k"), DISK_BYTES // 2, 4096),
}


def count_degraded_groups(system: FlowdiskSystem) -> int:
    return int(system.get_status()["degraded_groups"])


def measure_rebuild(system: FlowdiskSystem, layout: Layout, server_iops: float) -> None:
    server_count = len(system.process_ids["server"])
    lost_bytes = 2 * DISK_COUNT * layout.stored_bytes // server_count
    system.control_cluster("kill", "server-0")
    start = time.monotonic()
    wait_until(lambda: count_degraded_groups(system) > 0, "degraded groups")
    wait_until(lambda: count_degraded_groups(system) == 0, "no degraded group")
    seconds = time.monotonic() - start
    print(f"  rebuild of {lost_bytes >> 20} MiB: {seconds:.2f} s", flush=True)
    if server_iops > 0:
        min_seconds = 2 * lost_bytes / layout.unit_bytes / ((server_count - 1) * server_iops)
        print(f"  {min_seconds / seconds:.1%} of the devices' limit", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options set up the cluster."
    )
    parser.add_argument("--dir", default="/var/tmp", help="needs 9 GiB")
    parser.add_argument("--only", choices=LAYOUTS)
    arguments, options = parser.parse_known_args()
    server_iops = float(parse_options(options)[0].server_iops)
    for name in [arguments.only] if arguments.only else LAYOUTS:
        layout = LAYOUTS[name]
        print(name, flush=True)
        with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
            with start_flowdisk(Path(directory).resolve(), options) as system:
                fio_options = f"--io_size={layout.stored_bytes} {SECTOR_CHECKSUMS}"
                run_fio(system, layout.write_job, f"{fio_options} --do_verify=0")
                measure_rebuild(system, layout, server_iops)
                run_fio(system, layout.read_job, fio_options)


if __name__ == "__main__":
    main()
