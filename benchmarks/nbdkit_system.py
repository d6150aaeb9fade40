"""nbdkit with one copy in memory: the ceiling of the NBD hop."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from storage_system import DISK_BYTES, DISK_COUNT, StorageSystem, start_process, wait_until


@contextlib.contextmanager
def start_nbdkit(directory: Path, options: list[str]) -> Iterator[StorageSystem]:
    system = StorageSystem([], {"server": []})
    with contextlib.ExitStack() as stack:
        for index in range(DISK_COUNT):
            socket = directory / f"{index}.sock"
            command = ["nbdkit", "--foreground", "--unix", socket, *options, "memory", DISK_BYTES]
            process = start_process(directory / f"{index}.log", *command)
            system.process_ids["server"].append(stack.enter_context(process))
            wait_until(socket.exists, f"the socket {socket}")
            system.disk_options.append({"ioengine": "nbd", "uri": f"nbd+unix:///?socket={socket}"})
        yield system
