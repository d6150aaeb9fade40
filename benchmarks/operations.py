#!/usr/bin/python3
"""Times the operations that fio does not cover, each once, on a new local cluster."""

import argparse
import contextlib
import json
import os
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import nbd
import psutil
from flowdisk_system import FlowdiskSystem, start_flowdisk
from storage_system import run_command

GIB = 1 << 30
FLEET_DISK_COUNT = 12_000
HOST_DISK_COUNT = 30
IDLE_SECONDS = 10


@contextlib.contextmanager
def print_duration(description: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{description}: {time.monotonic() - start:.3f} s", flush=True)


def measure_idle_nodes(system: FlowdiskSystem) -> None:
    for index in range(HOST_DISK_COUNT):
        system.run_client("disk", "create", f"idle-{index}", "--size=100G")
    with print_duration(f"attach {HOST_DISK_COUNT} disks in turn and read each"):
        for index in range(HOST_DISK_COUNT):
            client = nbd.NBD()
            client.connect_uri(system.attach_disk(f"idle-{index}"))
            client.pread(512, 0)
    start_cpu = system.read_cpu_seconds()
    time.sleep(IDLE_SECONDS)
    for role, total in system.read_cpu_seconds().items():
        ids = system.process_ids[role]
        share = (total - start_cpu[role]) / IDLE_SECONDS / len(ids)
        resident_bytes = max(psutil.Process(pid).memory_info().rss for pid in ids)
        print(f"idle {role}: {share:.2%} of a core, {resident_bytes >> 20} MiB")


def measure_image_operations(system: FlowdiskSystem) -> None:
    image = system.directory / "image.raw"
    image.write_bytes(os.urandom(GIB))
    system.run_client("disk", "create", "image", "--size=1T")
    uri = system.attach_disk("image")
    with print_duration("qemu-img convert of 1 GiB"):
        run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
    with print_duration("qemu-img compare with the 1 TiB disk"):
        run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
    with print_duration("block status of 1 TiB"):
        run_command("nbdinfo", "--map", uri)
    client = nbd.NBD()
    client.connect_uri(uri)
    with print_duration("trim of 1 GiB of data"):
        client.trim(GIB, 0)
    with print_duration("trim of 1 TiB without data"):
        for index in range(1024):
            client.trim(GIB, index * GIB)


def measure_listings(system: FlowdiskSystem) -> None:
    disks = [{"name": f"fleet-{index}", "size_bytes": GIB} for index in range(FLEET_DISK_COUNT)]
    request = json.dumps({"disks": disks})
    with print_duration(f"create {FLEET_DISK_COUNT} disks"):
        system.run_client("api", "POST", "/v1/bulk/create", "--data=-", input_text=request)
    for command in ("disk list", "disk list --json", "status"):
        with print_duration(command):
            system.run_client(*command.split())


MEASUREMENTS = {
    "idle": measure_idle_nodes,
    "image": measure_image_operations,
    "listings": measure_listings,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options set up the cluster."
    )
    parser.add_argument("--dir", default="/var/tmp", help="needs 9 GiB")
    parser.add_argument("--only", choices=MEASUREMENTS)
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
        with start_flowdisk(Path(directory).resolve(), options) as system:
            for name in [arguments.only] if arguments.only else MEASUREMENTS:
                MEASUREMENTS[name](system)


if __name__ == "__main__":
    main()
