"""What the client needs from a front end, and where an agent's sockets are."""

from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from audit.history import Operation, Outcome

CONNECT_PERIOD = 0.05


@dataclass(frozen=True)
class Reply:
    request_id: int
    outcome: Outcome
    time: float
    # Of a read.
    data: bytes | bytearray


class Transport(Protocol):
    """Construction and the methods raise ConnectionError once the requests in flight are lost."""

    # The caller clears the list.
    replies: list[Reply]

    def submit_request(
        self, request_id: int, operation: Operation, offset: int, length: int, data: bytes | None
    ) -> None:
        """`offset` and `length` are in bytes. `data` is that of a write."""

    def has_input(self) -> bool:
        """Returns False only if every reply that has arrived is in `replies`."""

    def poll_replies(self, timeout: float) -> None:
        """Waits for at most `timeout` seconds."""

    def close_socket(self) -> None:
        """Leaves the requests in flight without a reply."""


def find_socket(disk_name: str, socket_directory: Path, suffix: str) -> Path | None:
    """Returns the socket of the disk's latest export. A lost state file can leave older ones."""
    paths = list(socket_directory.glob(f"{disk_name}.*-*{suffix}"))
    return max(paths, key=lambda path: int(path.stem.rpartition("-")[2], 16)) if paths else None
