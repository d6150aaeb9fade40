"""Background I/O that checks every read against the acknowledged writes."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from local_cluster import connect_nbd, wait_until

BLOCK_BYTES = 8192
CHUNK_BYTES = 1 << 20


def write_random_contents(uri, byte_count=32 * CHUNK_BYTES):
    """Returns the written bytes. The default size reaches every group of a default pool."""
    contents = bytearray(random.randbytes(byte_count))
    with connect_nbd(uri) as handle:
        for offset in range(0, byte_count, CHUNK_BYTES):
            handle.pwrite(contents[offset : offset + CHUNK_BYTES], offset)
    return contents


def verify_contents(uri, expected):
    with connect_nbd(uri) as handle:
        for offset in range(0, len(expected), CHUNK_BYTES):
            chunk = expected[offset : offset + CHUNK_BYTES]
            is_equal = handle.pread(len(chunk), offset) == chunk
            assert is_equal, f"{uri} differs in the chunk at offset {offset}"


class VerifiedWorkload:
    """A context manager: fills a disk, reads and writes it meanwhile, and verifies it on exit."""

    def __init__(self, uri):
        self.uri = uri
        self.expected = write_random_contents(uri)
        self.write_count = 0
        self.stop_event = threading.Event()

    def __enter__(self):
        self.future = ThreadPoolExecutor(1).submit(self.issue_requests)
        return self

    def __exit__(self, error_type, error, traceback):
        try:
            if error is None:
                self.wait_for_progress()
        finally:
            self.stop_event.set()
        if error is None:
            self.future.result()
            verify_contents(self.uri, self.expected)

    def wait_for_progress(self):
        target_count = self.write_count + 50
        wait_until(lambda: self.write_count >= target_count or self.future.done(), "I/O continues")
        if self.future.done():
            self.future.result()

    def issue_requests(self):
        with connect_nbd(self.uri) as handle:
            while not self.stop_event.is_set():
                offset = random.randrange(0, len(self.expected), BLOCK_BYTES)
                block = slice(offset, offset + BLOCK_BYTES)
                is_equal = handle.pread(BLOCK_BYTES, offset) == self.expected[block]
                assert is_equal, f"{self.uri} returned a wrong block at offset {offset}"
                self.expected[block] = random.randbytes(BLOCK_BYTES)
                handle.pwrite(self.expected[block], offset)
                self.write_count += 1
