"""Faults of a local server's process or device file that no `flowdisk` command injects."""

import mmap
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from audit.disks import SECTOR_BYTES
from audit.payload import WORD_COUNT, find_payload_sectors

THROTTLE_RUN_SECONDS = 0.005
THROTTLE_PAUSE_SECONDS = 0.085
THROTTLED_SPEED = THROTTLE_RUN_SECONDS / (THROTTLE_RUN_SECONDS + THROTTLE_PAUSE_SECONDS)
DAMAGED_SECTOR_COUNT = 5000


@contextmanager
def throttle_process(process_id: int) -> Iterator[None]:
    """Lets the process run for `THROTTLED_SPEED` of the time, as a CPU quota would."""
    descriptor = os.pidfd_open(process_id)
    stop = threading.Event()

    def alternate_signals() -> None:
        while not stop.wait(THROTTLE_RUN_SECONDS):
            signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
            time.sleep(THROTTLE_PAUSE_SECONDS)
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        os.close(descriptor)


def choose_damage(device_path: Path, generator: random.Random) -> dict[int, tuple[bytes, bytes]]:
    """Returns the present and the damaged contents of random sectors of guest data, by offset."""
    damage = {}
    with device_path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as device:
        sectors = find_payload_sectors(np.frombuffer(device, np.int64).reshape(-1, WORD_COUNT))
        for sector in generator.sample(sectors, min(len(sectors), DAMAGED_SECTOR_COUNT)):
            offset = sector * SECTOR_BYTES
            contents = device[offset : offset + SECTOR_BYTES]
            damaged = bytearray(contents)
            damaged[generator.randrange(SECTOR_BYTES)] ^= 1 << generator.randrange(8)
            # The server runs, and may have reused the sector for its metadata.
            if find_payload_sectors(np.frombuffer(contents, np.int64).reshape(1, -1)):
                damage[offset] = contents, bytes(damaged)
    return damage


def replace_sectors(device_path: Path, replacements: dict[int, tuple[bytes, bytes]]) -> int:
    """Returns the number of sectors that still had their old contents. The server must not run."""
    with device_path.open("r+b", buffering=0) as file:
        descriptor = file.fileno()
        matches = {
            offset: new_contents
            for offset, (old_contents, new_contents) in replacements.items()
            if os.pread(descriptor, SECTOR_BYTES, offset) == old_contents
        }
        for offset, contents in matches.items():
            os.pwrite(descriptor, contents, offset)
        os.fdatasync(descriptor)
    return len(matches)


def exchange_files(first_path: Path, second_path: Path) -> None:
    temporary_path = first_path.with_suffix(".exchanged")
    first_path.rename(temporary_path)
    second_path.rename(first_path)
    temporary_path.rename(second_path)


def copy_sparse_file(source_path: Path, destination_path: Path) -> None:
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True)
