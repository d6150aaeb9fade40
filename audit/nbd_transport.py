"""One NBD connection, through libnbd."""

import errno
import functools
import math
import select
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import nbd

from audit.history import Operation, Outcome
from audit.transport import Reply

NBD_SUFFIX = ".sock"


@contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except nbd.Error as error:
        raise ConnectionError(str(error)) from None


def store_reply(replies: list[Reply], request_id: int, data: bytearray, error: Any) -> int:
    """Holds no reference to the handle, whose destruction must close the socket."""
    outcome = {0: Outcome.OK, errno.ENOTCONN: Outcome.LOST}.get(error.value, Outcome.ERROR)
    replies.append(Reply(request_id, outcome, time.monotonic(), data))
    return 1


class NbdTransport:
    def __init__(self, socket_path: Path) -> None:
        self.replies: list[Reply] = []
        self.handle = nbd.NBD()
        with translate_errors():
            self.handle.connect_unix(str(socket_path))

    def submit_request(
        self, request_id: int, operation: Operation, offset: int, length: int, data: bytes | None
    ) -> None:
        buffer = bytearray(length if operation == Operation.READ else 0)
        callback = functools.partial(store_reply, self.replies, request_id, buffer)
        with translate_errors():
            if operation == Operation.READ:
                self.handle.aio_pread(buffer, offset, callback)
            elif operation == Operation.WRITE:
                self.handle.aio_pwrite(data, offset, callback)
            elif operation == Operation.ZERO:
                self.handle.aio_zero(length, offset, callback)
            else:
                self.handle.aio_trim(length, offset, callback)

    def has_input(self) -> bool:
        with translate_errors():
            return bool(select.select([self.handle.aio_get_fd()], [], [], 0)[0])

    def poll_replies(self, timeout: float) -> None:
        with translate_errors():
            self.handle.poll(math.ceil(timeout * 1000))
        if self.handle.aio_is_dead() or self.handle.aio_is_closed():
            raise ConnectionResetError("the agent closed the connection")

    def close_socket(self) -> None:
        del self.handle
