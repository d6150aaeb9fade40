"""Timed NBD requests and pool set-ups for this directory's scripts."""

import collections
import time

import nbd

from local_pool import MIB, STRIPE_BYTES, SetupError, connect_nbd, start_write

STALL_BOUND_SECONDS = 10
TIMEOUT_SECONDS = 25


def run_requests(handle, kind, offsets, length=4096, timeout=TIMEOUT_SECONDS):
    """Sends one "read", "write" or "trim" per offset at once. Counts "ok", "timeout" and error
    names."""
    start_request = {
        "read": lambda offset: handle.aio_pread(nbd.Buffer(length), offset),
        "write": lambda offset: start_write(handle, b"w" * length, offset),
        "trim": lambda offset: handle.aio_trim(length, offset),
    }[kind]
    pending = {start_request(offset) for offset in offsets}
    results = collections.Counter()
    deadline = time.monotonic() + timeout
    while pending and time.monotonic() < deadline:
        handle.poll(50)
        for cookie in list(pending):
            try:
                if not handle.aio_command_completed(cookie):
                    continue
                results["ok"] += 1
            except nbd.Error as error:
                results[error.errno] += 1
            pending.remove(cookie)
    if pending:
        results["timeout"] = len(pending)
    return dict(results)


def run_request(handle, kind, offset, length=4096, timeout=TIMEOUT_SECONDS):
    return next(iter(run_requests(handle, kind, [offset], length, timeout)))


def write_range(handle, byte_count, value=b"x"):
    for offset in range(0, byte_count, MIB):
        handle.pwrite(value * MIB, offset)


def fill_pool(pool, name="vm"):
    """Writes a new disk until ENOSPC. Returns (URI, handle, byte count)."""
    uri = pool.create_attached_disk(name, "2G")
    handle = connect_nbd(uri)
    for offset in range(0, 2048 * MIB, STRIPE_BYTES):
        try:
            handle.pwrite(b"x" * STRIPE_BYTES, offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return uri, handle, offset
    raise SetupError("the pool accepted 2 GiB")


def overwrite_range(handle, byte_count, length=STRIPE_BYTES, depth=1):
    """Returns the offset and results of the first batch that fails or waits, or (None, None)."""
    for offset in range(0, byte_count, length * depth):
        results = run_requests(
            handle, "write", range(offset, min(byte_count, offset + length * depth), length), length
        )
        if set(results) != {"ok"}:
            return offset, results
    return None, None


def describe_status(pool):
    status = pool.get_status()
    return {
        key: status.get(key)
        for key in ("health", "servers_up", "degraded_groups", "unavailable_groups", "problems")
    }
