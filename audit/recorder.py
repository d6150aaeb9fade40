"""Runs the clients of one host, one process for each disk and one for the snapshots."""

import multiprocessing
import time
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.client import ClientOptions, run_client
from audit.disks import DISKS
from audit.snapshot_client import run_snapshot_client

READ_BACK_TIMEOUT = 120


@contextmanager
def run_clients(
    socket_directory: Path, options: ClientOptions, host_directory: Path, stop: Event
) -> Iterator[None]:
    """On exit, sets `stop` and waits for the clients to read their disks back."""
    processes = [
        multiprocessing.Process(
            target=run_client,
            args=(
                disk,
                socket_directory,
                options,
                host_directory / f"{disk.name}.log",
                stop,
            ),
            daemon=True,
        )
        for disk in DISKS
    ]
    arguments = (socket_directory, host_directory, stop)
    processes.append(
        multiprocessing.Process(target=run_snapshot_client, args=arguments, daemon=True)
    )
    for process in processes:
        process.start()
    try:
        yield
        stop.set()
        deadline = time.monotonic() + READ_BACK_TIMEOUT
        for process in processes:
            process.join(max(0, deadline - time.monotonic()))
    finally:
        for process in processes:
            process.kill()
