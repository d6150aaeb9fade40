"""A vhost-user-blk device, through tools/vhost_client.

As in a VM, its queues outlive the agent: the client keeps submitting while the agent is down, and
the next agent must complete every request once.
"""

import ctypes
import functools
import os
import select
import time
from collections.abc import Callable
from contextlib import suppress
from ctypes import POINTER, byref, c_char_p, c_int, c_uint32, c_uint64, c_void_p
from pathlib import Path

from audit.history import Operation, Outcome
from audit.transport import CONNECT_PERIOD, Reply

VHOST_USER_SUFFIX = ".vblk"
LIBRARY_NAME = "libflowdisk-vhost-client.so"
# Overlapping requests then also race across queues.
QUEUE_COUNT = 2
EVENT_BYTES = 8
VIRTIO_TYPES = {Operation.READ: 0, Operation.WRITE: 1, Operation.TRIM: 11, Operation.ZERO: 13}


class SpecificationError(Exception):
    """The back end corrupted a queue, such as by completing a request twice."""


@functools.cache
def load_library(path: Path) -> ctypes.CDLL:
    library = ctypes.CDLL(str(path.absolute()))
    completion_types = [POINTER(field) for field in (c_uint64, c_int, c_void_p, c_uint32)]
    for name, result_type, *argument_types in (
        ("get_error", c_char_p),
        ("create", c_void_p, c_uint32, c_uint32, c_uint32),
        ("destroy", None, c_void_p),
        ("open_socket", c_int, c_void_p, c_char_p),
        ("process_messages", c_int, c_void_p),
        ("can_resume", c_int, c_void_p),
        ("get_call_descriptor", c_int, c_void_p),
        ("submit_request", c_int, c_void_p, c_uint64, c_uint32, c_uint64, c_uint32, c_char_p),
        ("take_completion", c_int, c_void_p, *completion_types),
    ):
        function = getattr(library, f"vhost_client_{name}")
        function.restype, function.argtypes = result_type, argument_types
    return library


class VhostUserTransport:
    def __init__(
        self,
        library: ctypes.CDLL,
        socket_path: Path,
        queue_depth: int,
        max_request_bytes: int,
        should_reconnect: Callable[[], bool],
    ) -> None:
        self.replies: list[Reply] = []
        self.library = library
        self.socket_path = socket_path
        self.should_reconnect = should_reconnect
        self.client = library.vhost_client_create(queue_depth, max_request_bytes, QUEUE_COUNT)
        if not self.client:
            raise OSError(self.get_error())
        self.call_descriptor = library.vhost_client_get_call_descriptor(self.client)
        self.connect_time = 0.0
        self.is_ready = False
        try:
            self.open_socket()
            while not self.is_ready:
                self.poll_replies(CONNECT_PERIOD)
        except ConnectionError:
            self.close_socket()
            raise

    def get_error(self) -> str:
        return f"socket '{self.socket_path}': {self.library.vhost_client_get_error().decode()}"

    def open_socket(self) -> None:
        self.connect_time = time.monotonic()
        path = os.fsencode(self.socket_path)
        self.socket_descriptor = self.library.vhost_client_open_socket(self.client, path)
        if self.socket_descriptor < 0:
            self.handle_disconnection()

    def handle_disconnection(self) -> None:
        self.socket_descriptor = -1
        if not self.library.vhost_client_can_resume(self.client) or not self.should_reconnect():
            raise ConnectionResetError(self.get_error())

    def submit_request(
        self, request_id: int, operation: Operation, offset: int, length: int, data: bytes | None
    ) -> None:
        arguments = (request_id, VIRTIO_TYPES[operation], offset, length, data)
        if self.library.vhost_client_submit_request(self.client, *arguments) < 0:
            raise ValueError(self.get_error())

    def has_input(self) -> bool:
        # The back end signals a batch only after it has published it.
        self.collect_completions()
        return bool(self.replies)

    def poll_replies(self, timeout: float) -> None:
        if self.socket_descriptor < 0 and time.monotonic() > self.connect_time + CONNECT_PERIOD:
            self.open_socket()
        descriptors = [item for item in (self.call_descriptor, self.socket_descriptor) if item >= 0]
        readable = select.select(descriptors, [], [], 0 if self.replies else timeout)[0]
        if self.call_descriptor in readable:
            with suppress(BlockingIOError):
                os.read(self.call_descriptor, EVENT_BYTES)
        self.collect_completions()
        if self.socket_descriptor in readable:
            result = self.library.vhost_client_process_messages(self.client)
            self.is_ready = result == 1
            if result < 0:
                self.handle_disconnection()

    def collect_completions(self) -> None:
        tag, error, address, length = c_uint64(), c_int(), c_void_p(), c_uint32()
        fields = [byref(field) for field in (tag, error, address, length)]
        while result := self.library.vhost_client_take_completion(self.client, *fields):
            if result < 0:
                raise SpecificationError(self.get_error())
            outcome = Outcome.ERROR if error.value else Outcome.OK
            data = ctypes.string_at(address, length.value)
            self.replies.append(Reply(tag.value, outcome, time.monotonic(), data))

    def close_socket(self) -> None:
        self.library.vhost_client_destroy(self.client)
        del self.client
