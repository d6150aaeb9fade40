"""Non-blocking NBD and vhost-user-blk clients, and the sector stamps that identify each write."""
import ctypes
import os
import shutil
import socket
import struct

import numpy

SECTOR_BYTES = 512
STAMP_MAGIC = 0x48495354_4F525921
MULTIPLIERS = numpy.arange(1, 129, 2, dtype=numpy.uint64) * numpy.uint64(0x9E3779B97F4A7C15)


def build_stamps(disk_tag, write_ids, sectors):
    seeds = (
        write_ids * numpy.uint64(0x2545F491)
        + sectors * numpy.uint64(0xD6E8FEB86659FD93)
        + numpy.uint64(disk_tag)
    )
    words = seeds[:, None] * MULTIPLIERS
    words[:, 0], words[:, 1], words[:, 2], words[:, 3] = STAMP_MAGIC, write_ids, sectors, disk_tag
    return words


def encode_write(disk_tag, write_id, sector, count):
    sectors = numpy.arange(sector, sector + count, dtype=numpy.uint64)
    return build_stamps(disk_tag, numpy.full(count, write_id, numpy.uint64), sectors).tobytes()


def decode_read(disk_tag, sector, data):
    """Returns runs of (first sector, end sector, write id). Zeros have id 0, and foreign data
    -1."""
    words = numpy.frombuffer(data, numpy.uint64).reshape(-1, 64)
    expected = build_stamps(
        disk_tag, words[:, 1], numpy.arange(sector, sector + len(words), dtype=numpy.uint64)
    )
    values = words[:, 1].astype(numpy.int64)
    expected[values == 0] = 0
    if expected.tobytes() != data:
        values[(expected != words).any(axis=1)] = -1
    bounds = [0, *((values[1:] != values[:-1]).nonzero()[0] + 1).tolist(), len(values)]
    return [
        (sector + first, sector + end, int(values[first])) for first, end in zip(bounds, bounds[1:])
    ]


class ProtocolViolation(Exception):
    pass


class NbdTransport:
    COMMANDS = {"read": 0, "write": 1, "flush": 3, "trim": 4, "zero": 6, "status": 7, "unknown": 99}
    max_range_sectors = (1 << 23) - 1

    def __init__(self, path):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.setblocking(False)
        try:
            self.socket.connect(path)
        except OSError:
            self.socket.close()
            raise
        self.input, self.output = bytearray(), bytearray()
        self.is_ready, self.size_sectors = False, 0
        self.requests, self.completions = {}, []
        self.parser = self.parse_stream()
        self.needed_bytes = next(self.parser)

    def parse_stream(self):
        yield 18
        self.output += struct.pack(">I", 3)
        for option, body in (
            (8, b""),
            (10, struct.pack(">III", 0, 1, 15) + b"base:allocation"),
            (7, bytes(6)),
        ):
            self.output += b"IHAVEOPT" + struct.pack(">II", option, len(body)) + body
            reply_type = 0
            while reply_type != 1:
                _, _, reply_type, length = struct.unpack(">QIII", (yield 20))
                payload = yield length
                if reply_type >> 31:
                    raise ConnectionError(f"option {option} refused with {reply_type:#x}")
                if reply_type == 3 and payload[:2] == bytes(2):
                    self.size_sectors = struct.unpack_from(">Q", payload, 2)[0] // SECTOR_BYTES
        self.is_ready = True
        while True:
            magic, flags, reply_type, tag = struct.unpack(">IHHQ", (yield 16))
            if tag not in self.requests or magic not in (0x67446698, 0x668E33EF):
                raise ProtocolViolation(
                    f"reply with magic {magic:#x} and handle {tag}, which is not in flight"
                )
            kind, sector, count = self.requests.pop(tag)
            error, result = reply_type, None
            if magic == 0x668E33EF:
                payload = yield struct.unpack(">I", (yield 4))[0]
                error = struct.unpack_from(">I", payload)[0] if reply_type >> 15 else 0
                if not flags & 1:
                    raise ProtocolViolation(
                        "a reply of several chunks is not supported by this client"
                    )
                if reply_type == 1 and payload[:8] == struct.pack(">Q", sector * SECTOR_BYTES):
                    result = payload[8:]
                elif reply_type == 5:
                    result = list(struct.iter_unpack(">II", payload[4:]))
            if not error and (
                kind == "read"
                and len(result or b"") != count * SECTOR_BYTES
                or kind == "status"
                and (
                    not result or any(length == 0 or length % SECTOR_BYTES for length, _ in result)
                )
            ):
                raise ProtocolViolation(f"malformed reply to {kind} of {count} sectors at {sector}")
            self.completions.append((tag, error, result))

    def submit_request(self, tag, kind, sector, count, data, flags=0):
        """A fractional `sector` or `count` gives an unaligned request."""
        self.requests[tag] = kind, sector, count
        self.output += struct.pack(
            ">IHHQQI",
            0x25609513,
            flags,
            self.COMMANDS[kind],
            tag,
            int(sector * SECTOR_BYTES),
            int(count * SECTOR_BYTES),
        )
        if data:
            self.output += data

    def get_descriptors(self):
        return [self.socket.fileno()], [self.socket.fileno()] if self.output else []

    def process_events(self):
        """Appends to `completions`. Raises OSError when the connection has ended."""
        try:
            while True:
                chunk = self.socket.recv(1 << 17)
                if not chunk:
                    raise ConnectionError("end of stream")
                self.input += chunk
                while len(self.input) >= self.needed_bytes:
                    field = self.input[: self.needed_bytes]
                    del self.input[: self.needed_bytes]
                    self.needed_bytes = self.parser.send(field)
        except BlockingIOError:
            pass
        try:
            while self.output:
                del self.output[: self.socket.send(self.output)]
        except BlockingIOError:
            pass

    def close(self):
        self.socket.close()


def load_vhost_library():
    library = ctypes.CDLL(
        os.path.join(os.path.dirname(shutil.which("flowdisk")), "libflowdisk-vhost-client.so")
    )
    library.vhost_client_create.restype = ctypes.c_void_p
    library.vhost_client_get_error.restype = ctypes.c_char_p
    library.vhost_client_submit_request.argtypes = [
        ctypes.c_void_p,
        ctypes.c_uint64,
        ctypes.c_uint32,
        ctypes.c_uint64,
        ctypes.c_uint32,
        ctypes.c_char_p,
    ]
    return library


class VhostTransport:
    """Keeps its rings across `open_socket` calls, so that the next agent resumes the requests in
    flight."""

    COMMANDS = {"read": 0, "write": 1, "flush": 4, "trim": 11, "zero": 13}
    max_range_sectors = 1 << 21
    size_sectors = 1 << 62

    def __init__(self, depth, max_request_bytes, queue_count):
        self.library = load_vhost_library()
        self.handle = ctypes.c_void_p(
            self.library.vhost_client_create(depth, max_request_bytes, queue_count)
        )
        self.call_descriptor = self.library.vhost_client_get_call_descriptor(self.handle)
        self.is_ready, self.completions = False, []

    def open_socket(self, path):
        self.is_ready = False
        self.descriptor = self.library.vhost_client_open_socket(self.handle, path.encode())
        if self.descriptor < 0:
            raise ConnectionError(self.library.vhost_client_get_error().decode())

    def submit_request(self, tag, kind, sector, count, data, flags=0):
        if (
            self.library.vhost_client_submit_request(
                self.handle,
                tag,
                self.COMMANDS[kind],
                sector * SECTOR_BYTES,
                count * SECTOR_BYTES,
                data,
            )
            < 0
        ):
            raise RuntimeError(self.library.vhost_client_get_error().decode())

    def get_descriptors(self):
        return [self.descriptor, self.call_descriptor], []

    def process_events(self):
        try:
            os.read(self.call_descriptor, 8)
        except BlockingIOError:
            pass
        fields = tag, error, data, length = (
            ctypes.c_uint64(),
            ctypes.c_int(),
            ctypes.c_void_p(),
            ctypes.c_uint32(),
        )
        while result := self.library.vhost_client_take_completion(
            self.handle, *map(ctypes.byref, fields)
        ):
            if result < 0:
                raise ProtocolViolation(self.library.vhost_client_get_error().decode())
            self.completions.append((tag.value, error.value, ctypes.string_at(data, length.value)))
        result = self.library.vhost_client_process_messages(self.handle)
        self.is_ready = result == 1
        if result < 0:
            raise ConnectionError(self.library.vhost_client_get_error().decode())

    def close(self):
        self.library.vhost_client_destroy(self.handle)
