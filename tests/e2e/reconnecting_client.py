"""A process with NBD and vhost-user connections that, like QEMU, reconnect and repeat a request."""

import contextlib
import multiprocessing
import os
import time

from history.transports import SECTOR_BYTES, NbdTransport, VhostTransport
from local_cluster import BUILD_DIRECTORY, get_socket_path

REQUEST_TIMEOUT_SECONDS = 30


class Connection:
    """Has at most one request, to sector 0. It notices a close only while it waits."""

    def __init__(self, protocol, export):
        self.export, self.request = export, None
        self.is_vhost_user = protocol == "vhost-user"
        self.transport = VhostTransport(16, 4096, 1) if self.is_vhost_user else None
        self.is_open = self.is_submitted = False
        self.connection_count = 0
        self.poll_until(lambda: self.transport.is_ready)

    def open_socket(self):
        if self.is_vhost_user:
            self.transport.open_socket(self.export["vhost_user_socket"])
        else:
            if self.transport:
                self.transport.close()
            self.transport = NbdTransport(get_socket_path(self.export["nbd_uri"]))
            self.is_submitted = False

    def process_events(self):
        try:
            if not self.is_open:
                self.open_socket()
                self.is_open = True
                self.connection_count += 1
            if self.request and self.transport.is_ready and not self.is_submitted:
                self.transport.submit_request(1, *self.request)
                self.is_submitted = True
            self.transport.process_events()
        except OSError:
            self.is_open = False

    def poll_until(self, predicate):
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while not (self.is_open and predicate()):
            assert time.monotonic() < deadline, f"timeout after {REQUEST_TIMEOUT_SECONDS} s"
            self.process_events()
            time.sleep(0.001)

    def submit_request(self, kind, label=b""):
        self.request, self.is_submitted = (kind, 0, 1, label * SECTOR_BYTES or None), False
        self.process_events()

    def wait_for_result(self):
        """Returns "error", the first byte of a read, or "ok"."""
        self.poll_until(lambda: self.transport.completions)
        _, error, data = self.transport.completions.pop()
        (kind, *_), self.request = self.request, None
        return "error" if error else bytes(data[:1]) if kind == "read" else "ok"

    def get_connection_count(self):
        return self.connection_count

    def execute_request(self, kind, label=b""):
        self.submit_request(kind, label)
        return self.wait_for_result()


def serve_calls(pipe):
    os.environ["PATH"] = f"{BUILD_DIRECTORY}:{os.environ['PATH']}"
    connections = {}
    while True:
        key, method, arguments = pipe.recv()
        if method == "connect":
            connections[key] = Connection(*arguments)
            pipe.send(None)
        else:
            pipe.send(getattr(connections[key], method)(*arguments))


@contextlib.contextmanager
def start_client_process():
    """Yields call(key, method, *arguments), for "connect" and the methods of `Connection`."""
    context = multiprocessing.get_context("fork")
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=serve_calls, args=(child_pipe,))
    process.start()
    child_pipe.close()

    def call_method(key, method, *arguments):
        pipe.send((key, method, arguments))
        return pipe.recv()

    try:
        yield call_method
    finally:
        process.kill()
        process.join()
