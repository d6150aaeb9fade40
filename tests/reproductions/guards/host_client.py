"""Speaks the data and control protocols with the certificate of one host of a `LocalPool`.

The message classes are compiled from $FLOWDISK_SOURCE/src/protocol.
"""

import functools
import os
import socket
import ssl
import struct
import subprocess
import tomllib

from google.protobuf import descriptor_pb2, message_factory

IO_REQUEST_TYPE, IO_REPLY_TYPE, CLIENT_TYPE, CONTROL_TYPE = 1, 2, 3, 5
FRAME_HEADER = struct.Struct("<IHHIII")
IO_REQUEST = struct.Struct("<7Q4IiI4xHBB")
IO_REPLY_STATUS_OFFSET = 36
READ_OPERATION, WRITE_OPERATION = 0, 1
LAYER_BYTES = 1 << 48


@functools.cache
def load_message_classes():
    sources = [f"protocol/{name}.proto" for name in ("client", "control", "host_state")]
    output = subprocess.check_output(
        ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout", *sources],
        cwd=os.environ["FLOWDISK_SOURCE"] + "/src",
    )
    return message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output).file)


def get_message_class(name):
    return load_message_classes()[f"flowdisk.pb.{name}"]


@functools.cache
def create_crc_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ 0x82F63B78 * (value & 1)
        table.append(value)
    return table


def compute_crc32c(data):
    table, checksum = create_crc_table(), 0xFFFFFFFF
    for byte in data:
        checksum = checksum >> 8 ^ table[(checksum ^ byte) & 0xFF]
    return checksum ^ 0xFFFFFFFF


def encode_frame(frame_type, body, data=b""):
    header = FRAME_HEADER.pack(0, 1, frame_type, len(body), len(data), compute_crc32c(data))
    covered = header[4:] + body
    return struct.pack("<I", compute_crc32c(covered)) + covered + data


def load_attachment(pool, host, name):
    """Returns the `Attachment` that the agent of `host` has stored for the export `name`."""
    contents = (pool.directory / "state" / host / "host.state").read_bytes()
    state_bytes = get_message_class("HostStateFile").FromString(contents).state
    disks = get_message_class("HostState").FromString(state_bytes).disks
    return next(disk.attachment for disk in disks if disk.attachment.name == name)


class HostClient:
    """A connection of `host`, or of "viewer", to `node`. Methods raise OSError once it is
    closed."""

    def __init__(self, pool, host, node):
        role, index = node.split("-")
        config = tomllib.loads((pool.directory / "cluster.toml").read_text())
        address = config[role + "s"][int(index)]["address"]
        ip_address, port = (address[0] if isinstance(address, list) else address).split(":")
        credentials = pool.directory / ("clients" if host == "viewer" else "nodes") / host
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        connection = socket.create_connection((ip_address, int(port)), timeout=10)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self.connection = context.wrap_socket(connection, server_hostname=ip_address)
        self.connection.sendall(b"E")
        if self.connection.recv(1) != b"E":
            raise ConnectionResetError(f"{node} sent no mode byte")
        self.reader = self.connection.makefile("rb")
        is_manager = role == "manager"
        self.frame_type = CONTROL_TYPE if is_manager else CLIENT_TYPE
        self.message_class = get_message_class("ControlMessage" if is_manager else "ClientMessage")

    def close(self):
        self.reader.close()
        self.connection.close()

    def send_frame(self, frame_type, body, data=b""):
        self.connection.sendall(encode_frame(frame_type, body, data))

    def receive_frame(self, expected_type):
        """Returns the body and the data of the next frame of `expected_type`."""
        while header := self.reader.read(FRAME_HEADER.size):
            _, _, frame_type, body_bytes, data_bytes, _ = FRAME_HEADER.unpack(header)
            frame = self.reader.read(body_bytes), self.reader.read(data_bytes)
            if frame_type == expected_type:
                return frame
        raise ConnectionResetError("the peer closed the connection")

    def send_message(self, **fields):
        self.send_frame(self.frame_type, self.message_class(**fields).SerializeToString())

    def receive_message(self, field):
        while True:
            message = self.message_class.FromString(self.receive_frame(self.frame_type)[0])
            if message.HasField(field):
                return getattr(message, field)

    def fetch_map(self):
        self.send_message(map_request={"known_epoch": 0})
        return self.receive_message("map_reply").map

    def exchange_open_request(self, **fields):
        self.send_message(open_request=fields)
        return self.receive_message("open_reply")

    def exchange_io_request(self, disk, session, group, group_epoch, offset, sequence=0, data=b""):
        """Writes `data`, or reads one sector. Returns true if the reply's status is `kOk`."""
        addressing = (disk, group_epoch, offset, len(data) or 512, sequence, sequence)
        scheduling = (0x7FFFFFFF, 0xFFFFFFFF, 100, WRITE_OPERATION if data else READ_OPERATION, 0)
        body = IO_REQUEST.pack(1, *addressing, *session.values(), group, *scheduling)
        self.send_frame(IO_REQUEST_TYPE, body, data)
        return self.receive_frame(IO_REPLY_TYPE)[0][IO_REPLY_STATUS_OFFSET] == 0
