"""An NBD client that never reconnects, and that can stop at any byte."""

import socket
import struct

READ, WRITE, DISCONNECT, FLUSH = 0, 1, 2, 3
GREETING_BYTES = 18
CLIENT_FLAGS = struct.pack(">I", 3)
EXPORT_NAME_OPTION, STRUCTURED_REPLY_OPTION = 1, 8
EXPORT_REPLY_BYTES = 10


def encode_option(option, data=b""):
    return struct.pack(">8sII", b"IHAVEOPT", option, len(data)) + data


def encode_request(command, cookie, offset=0, length=0, data=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length) + data


class RawNbdClient:
    """A context manager."""

    def __init__(self, path, should_negotiate=True):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(path)
        assert self.receive_bytes(GREETING_BYTES).startswith(b"NBDMAGIC")
        if should_negotiate:
            self.socket.sendall(CLIENT_FLAGS + encode_option(EXPORT_NAME_OPTION))
            self.receive_bytes(EXPORT_REPLY_BYTES)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def receive_bytes(self, byte_count):
        data = bytearray()
        while len(data) < byte_count:
            part = self.socket.recv(byte_count - len(data))
            assert part, "the connection has closed"
            data += part
        return bytes(data)

    def send_request(self, *fields):
        self.socket.sendall(encode_request(*fields))

    def receive_cookie(self):
        """Reads the header of a simple reply, which must report success."""
        magic, error, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
        assert (magic, error) == (0x67446698, 0)
        return cookie

    def read_data(self, offset, length):
        self.send_request(READ, 0, offset, length)
        assert self.receive_cookie() == 0
        return self.receive_bytes(length)

    def write_data(self, offset, data):
        self.send_request(WRITE, 0, offset, len(data), data)
        assert self.receive_cookie() == 0
