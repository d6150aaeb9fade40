"""A minimal client of the protocol between hosts and servers (src/protocol/frame.h)."""

import functools
import socket
import struct
import subprocess

from google.protobuf import descriptor_pb2, message_factory
from local_cluster import REPOSITORY

ENCRYPTED_MODE, PLAINTEXT_MODE = b"E", b"P"
WIRE_VERSION = 1
IO_REQUEST_TYPE, IO_REPLY_TYPE, CLIENT_TYPE, CONTROL_TYPE = 1, 2, 3, 5
IO_STATUS_OK, IO_STATUS_FENCED, IO_STATUS_NOT_OPEN = 0, 2, 3
IO_STATUS_OFFSET = 36
NO_DEADLINE = 2**31 - 1
FRAME_HEADER = struct.Struct("<IHHIII")


@functools.cache
def load_message_classes():
    command = ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout"]
    sources = ["protocol/client.proto", "protocol/control.proto", "protocol/host_state.proto"]
    output = subprocess.check_output(command + sources, cwd=REPOSITORY / "src")
    return message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output).file)


def get_message_class(name):
    return load_message_classes()[f"flowdisk.pb.{name}"]


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def encode_frame(frame_type: int, body: bytes) -> bytes:
    covered = FRAME_HEADER.pack(0, WIRE_VERSION, frame_type, len(body), 0, 0)[4:] + body
    return struct.pack("<I", compute_crc32c(covered)) + covered


class WireClient:
    """Methods raise OSError when the peer closes the connection."""

    def __init__(self, connection, is_plaintext=False):
        mode = PLAINTEXT_MODE if is_plaintext else ENCRYPTED_MODE
        connection.sendall(mode)
        if not (peer_mode := connection.recv(1)):
            raise ConnectionResetError("the peer closed the connection")
        assert peer_mode == mode
        if is_plaintext:
            connection = socket.socket(fileno=connection.detach())
            connection.settimeout(60)
        self.connection = connection
        self.reader = connection.makefile("rb")

    def send_frame(self, frame_type, body):
        self.connection.sendall(encode_frame(frame_type, body))

    def receive_frame(self, expected_type):
        """Returns the body and the data of the next frame of expected_type."""
        while header := self.reader.read(FRAME_HEADER.size):
            _, _, frame_type, body_bytes, data_bytes, _ = FRAME_HEADER.unpack(header)
            frame = self.reader.read(body_bytes), self.reader.read(data_bytes)
            if frame_type == expected_type:
                return frame
        raise ConnectionResetError("the peer closed the connection")

    def send_message(self, **fields):
        message = get_message_class("ClientMessage")(**fields)
        self.send_frame(CLIENT_TYPE, message.SerializeToString())

    def receive_message(self, field):
        while True:
            body, _ = self.receive_frame(CLIENT_TYPE)
            message = get_message_class("ClientMessage").FromString(body)
            if message.HasField(field):
                return getattr(message, field)

    def fetch_map(self):
        self.send_message(map_request={"known_epoch": 0})
        return self.receive_message("map_reply").map

    def open_session(self, disk_id, session, token):
        """session is a dict of attach_epoch, counter and nonce. Returns the OpenReply."""
        self.send_message(open_request={"disk": disk_id, "session": session, "token": token})
        return self.receive_message("open_reply")

    def read_sector(self, disk_id, session, group_index, group_epoch):
        """Returns the status and the data of a read of the disk's first sector in one group."""
        body = struct.pack("<7Q", 1, disk_id, group_epoch, 0, 512, 0, 0)
        body += struct.pack("<4Ii8xHBB", *session.values(), group_index, NO_DEADLINE, 100, 0, 0)
        self.send_frame(IO_REQUEST_TYPE, body)
        reply, data = self.receive_frame(IO_REPLY_TYPE)
        return reply[IO_STATUS_OFFSET], data
