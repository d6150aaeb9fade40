"""Repeatedly reads the snapshots and clones that a host exports, and logs as audit.client does."""

import os
import time
from contextlib import suppress
from dataclasses import replace
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import TextIO

from audit.client import Connection, Request, read_whole_disk
from audit.disks import CLONE_SEPARATOR, Disk, find_origin, get_frozen_sector_count
from audit.history import Operation, Outcome
from audit.nbd_transport import NBD_SUFFIX, NbdTransport
from audit.transport import find_socket

PASS_PERIOD = 3.0
CLONE_WRITE_LENGTH = 41
QUEUE_DEPTH = 4


def read_export(name: str, origin: Disk, socket_path: Path, log: TextIO) -> None:
    sector_count = get_frozen_sector_count(name, origin)
    disk = replace(origin, sector_count=sector_count, queue_depth=QUEUE_DEPTH)
    connection = Connection(disk, NbdTransport(socket_path), log)
    try:
        if CLONE_SEPARATOR in name:
            # No request to the origin has this write's value, so a read of it there breaks P1.
            request = Request(Operation.WRITE, disk.sector_count, CLONE_WRITE_LENGTH)
            connection.submit_request(request, time.monotonic())
        read_whole_disk(connection)
    finally:
        connection.close_socket(Outcome.LOST)


def read_exports(socket_directory: Path, host_directory: Path) -> None:
    names = {path.name.rsplit(".", 2)[0] for path in socket_directory.glob(f"*{NBD_SUFFIX}")}
    for name in sorted(names):
        origin, path = find_origin(name), find_socket(name, socket_directory, NBD_SUFFIX)
        if origin and path:
            with (host_directory / f"{name}.log").open("a") as log, suppress(ConnectionError):
                read_export(name, origin, path, log)


def run_snapshot_client(socket_directory: Path, host_directory: Path, stop: Event) -> None:
    """Makes one more pass after `stop`."""
    os.setsid()
    while not stop.wait(PASS_PERIOD):
        read_exports(socket_directory, host_directory)
    read_exports(socket_directory, host_directory)
