"""A minimal vhost-user front end with one split queue of 128 entries."""

import mmap
import os
import socket
import struct

MEMORY_BYTES, QUEUE_SIZE = 8 << 20, 128
AVAILABLE_OFFSET, USED_OFFSET, HEADER_OFFSET, DATA_OFFSET = 0x1000, 0x2000, 0x3000, 0x10000
GET_FEATURES, SET_FEATURES, SET_MEM_TABLE = 1, 2, 5
SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE, SET_VRING_KICK = 8, 9, 10, 12


class FrontEnd:
    def __init__(self, path):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(10)
        self.socket.connect(path)
        self.request_count = 0

    def send_message(self, message_type, payload=b"", descriptors=()):
        message = struct.pack("<III", message_type, 1, len(payload)) + payload
        socket.send_fds(self.socket, [message], descriptors)

    def start_queue(self, image=b""):
        """`image` is the memory of a saved guest, which continues at its used index."""
        descriptor, self.kick = os.memfd_create("guest"), os.eventfd(0)
        os.ftruncate(descriptor, MEMORY_BYTES)
        self.memory = mmap.mmap(descriptor, MEMORY_BYTES)
        self.memory.write(image)
        self.send_message(
            SET_MEM_TABLE, struct.pack("<IIQQQQ", 1, 0, 0, MEMORY_BYTES, 0, 0), [descriptor]
        )
        os.close(descriptor)
        self.send_message(SET_VRING_NUM, struct.pack("<II", 0, QUEUE_SIZE))
        self.send_message(SET_VRING_BASE, struct.pack("<II", 0, self.get_completion_count()))
        self.send_message(
            SET_VRING_ADDR, struct.pack("<IIQQQQ", 0, 0, 0, USED_OFFSET, AVAILABLE_OFFSET, 0)
        )
        self.send_message(SET_VRING_KICK, struct.pack("<Q", 0), [self.kick])

    def submit_read(self, offset, length):
        self.add_request(offset, length, DATA_OFFSET)
        self.submit_requests()

    def add_request(self, offset, length, data_address, is_write=False):
        head, header = 3 * self.request_count, HEADER_OFFSET + 32 * self.request_count
        struct.pack_into("<IIQ", self.memory, header, is_write, 0, offset // 512)
        for index, descriptor in enumerate(
            [(header, 16, 1), (data_address, length, 1 if is_write else 3), (header + 16, 1, 2)]
        ):
            struct.pack_into(
                "<QIHH", self.memory, 16 * (head + index), *descriptor, head + index + 1
            )
        self.add_head(head)

    def add_head(self, head):
        slot = self.request_count % QUEUE_SIZE
        struct.pack_into("<H", self.memory, AVAILABLE_OFFSET + 4 + 2 * slot, head)
        self.request_count += 1

    def submit_requests(self):
        # One 16-bit store: struct.pack_into zeroes the index first, and then writes single bytes.
        with memoryview(self.memory).cast("H") as words:
            words[AVAILABLE_OFFSET // 2 + 1] = self.request_count & 0xFFFF
        os.eventfd_write(self.kick, 1)

    def get_completion_count(self):
        return struct.unpack_from("<H", self.memory, USED_OFFSET + 2)[0]
