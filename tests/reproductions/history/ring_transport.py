"""A non-blocking vhost-user-blk client that can stop, continue, save and migrate its rings.

It sends the messages of QEMU 7.2, and uses split rings with event indexes. It has the interface of
`transports.VhostTransport`.
"""
import errno
import mmap
import os
import socket
import struct

from transports import SECTOR_BYTES, ProtocolViolation

GET_FEATURES, SET_FEATURES, SET_OWNER, SET_MEM_TABLE = 1, 2, 3, 5
SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE, GET_VRING_BASE = 8, 9, 10, 11
SET_VRING_KICK, SET_VRING_CALL, SET_PROTOCOL_FEATURES, SET_VRING_ENABLE = 12, 13, 16, 18
GET_INFLIGHT_FD, SET_INFLIGHT_FD = 31, 32
# MQ, DISCARD, WRITE_ZEROES, EVENT_IDX, PROTOCOL_FEATURES and VERSION_1.
FEATURES = sum(1 << bit for bit in (12, 13, 14, 29, 30, 32))
PROTOCOL_FEATURES = 1 << 0 | 1 << 12  # MQ and INFLIGHT_SHMFD.
NEXT_FLAG, WRITE_FLAG, UNSET_STATUS = 1, 2, 0xFF
QUEUE_SIZE, DESCRIPTORS_PER_SLOT = 256, 3
AVAILABLE_OFFSET, USED_OFFSET, QUEUE_BYTES = 0x1000, 0x2000, 0x3000
RANGE_OFFSET, STATUS_OFFSET, DATA_OFFSET = 16, 32, 4096


class RingTransport:
    COMMANDS = {"read": 0, "write": 1, "trim": 11, "zero": 13}
    max_range_sectors = 1 << 21
    size_sectors = 1 << 62

    def __init__(self, depth, max_request_bytes, queue_count):
        self.queue_count, self.slot_bytes = queue_count, DATA_OFFSET + max_request_bytes
        self.memory_bytes = self.get_slot_address(depth)
        self.memory_descriptor, self.memory, self.words = self.create_memory()
        self.kick_descriptors = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(queue_count)]
        self.call_descriptor = os.eventfd(0, os.EFD_NONBLOCK)
        self.available_indexes, self.used_indexes = [0] * queue_count, [0] * queue_count
        self.free_slots, self.requests, self.completions = list(range(depth)), {}, []
        self.socket = self.inflight_region = self.base_indexes = None
        self.should_run, self.is_started, self.connection_count = True, False, 0

    @property
    def is_ready(self):
        return self.should_run and self.is_started

    @property
    def is_stopped(self):
        """Whether the back end has answered GET_VRING_BASE for every queue."""
        return not self.should_run and self.base_indexes is not None

    def get_slot_address(self, slot):
        return self.queue_count * QUEUE_BYTES + slot * self.slot_bytes

    def create_memory(self):
        descriptor = os.memfd_create("guest")
        os.ftruncate(descriptor, self.memory_bytes)
        memory = mmap.mmap(descriptor, self.memory_bytes)
        return descriptor, memory, memoryview(memory).cast("H")

    def get_used_index(self, queue):
        return self.words[(queue * QUEUE_BYTES + USED_OFFSET) // 2 + 1]

    def open_socket(self, path):
        self.close_socket()
        self.connection_count += 1
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.setblocking(False)
        self.socket.connect(path)
        self.protocol = self.run_protocol()

    def close_socket(self):
        if self.socket:
            self.socket.close()
        self.socket, self.is_started, self.base_indexes = None, False, None

    def send_message(self, message_type, payload=b"", descriptors=()):
        message = struct.pack("<III", message_type, 1, len(payload)) + payload
        socket.send_fds(self.socket, [message], descriptors)

    def poll_reply(self):
        """Returns None if no reply has arrived. The back end sends each with one system call."""
        try:
            data, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        except BlockingIOError:
            return None
        if not data:
            raise ConnectionError("end of stream")
        return struct.unpack_from("<I", data)[0], data[12:], descriptors

    def request_reply(self, message_type, payload=b""):
        self.send_message(message_type, payload)
        while not (reply := self.poll_reply()):
            yield
        if reply[0] != message_type:
            raise ProtocolViolation(f"expected a reply to message {message_type}, got {reply[0]}")
        return reply[1:]

    def run_protocol(self):
        yield from self.request_reply(GET_FEATURES)
        self.send_message(SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        self.send_message(SET_OWNER)
        while True:
            if self.should_run and not self.is_started:
                yield from self.start_rings()
            elif self.is_started and not self.should_run:
                yield from self.stop_rings()
            elif reply := self.poll_reply():
                raise ProtocolViolation(f"unrequested reply to message {reply[0]}")
            else:
                yield

    def start_rings(self):
        self.base_indexes = None
        self.send_message(SET_FEATURES, struct.pack("<Q", FEATURES))
        if not self.inflight_region:
            self.inflight_region = yield from self.request_reply(
                GET_INFLIGHT_FD, struct.pack("<QQHHI", 0, 0, self.queue_count, QUEUE_SIZE, 0)
            )
        self.send_message(SET_INFLIGHT_FD, *self.inflight_region)
        memory_table = struct.pack("<IIQQQQ", 1, 0, 0, self.memory_bytes, 0, 0)
        self.send_message(SET_MEM_TABLE, memory_table, [self.memory_descriptor])
        for queue, kick_descriptor in enumerate(self.kick_descriptors):
            address = queue * QUEUE_BYTES
            addresses = address, address + USED_OFFSET, address + AVAILABLE_OFFSET
            self.send_message(SET_VRING_NUM, struct.pack("<II", queue, QUEUE_SIZE))
            self.send_message(SET_VRING_BASE, struct.pack("<II", queue, self.get_used_index(queue)))
            self.send_message(SET_VRING_ADDR, struct.pack("<IIQQQQ", queue, 0, *addresses, 0))
            self.send_message(SET_VRING_KICK, struct.pack("<Q", queue), [kick_descriptor])
            self.send_message(SET_VRING_CALL, struct.pack("<Q", queue), [self.call_descriptor])
        for queue in range(self.queue_count):
            self.send_message(SET_VRING_ENABLE, struct.pack("<II", queue, 1))
        yield from self.request_reply(GET_FEATURES)
        self.is_started = True
        for kick_descriptor in self.kick_descriptors:
            os.eventfd_write(kick_descriptor, 1)

    def stop_rings(self):
        self.is_started, base_indexes = False, []
        for queue in range(self.queue_count):
            payload, _ = yield from self.request_reply(GET_VRING_BASE, struct.pack("<II", queue, 0))
            # The socket holder replies without a payload, and QEMU then takes the used index.
            base_indexes.append(
                struct.unpack("<II", payload)[1] if payload else self.get_used_index(queue)
            )
        used_indexes = [self.get_used_index(queue) for queue in range(self.queue_count)]
        if base_indexes != used_indexes:
            raise ProtocolViolation(f"expected the base indexes {used_indexes}, got {base_indexes}")
        self.base_indexes = base_indexes

    def load_saved_guest(self):
        """Continues like a new QEMU process: with a copy of the memory, and no inflight region.
        Requires `is_stopped`. `open_socket` must follow."""
        descriptor, memory, words = self.create_memory()
        ranges = [(0, self.get_slot_address(0))] + [
            (self.get_slot_address(slot), DATA_OFFSET + length)
            for slot, (_, _, length) in self.requests.items()
        ]
        for address, length in ranges:
            memory[address : address + length] = self.memory[address : address + length]
        self.release_shared_memory()
        self.memory_descriptor, self.memory, self.words = descriptor, memory, words
        self.close_socket()

    def release_shared_memory(self):
        self.words.release()
        self.memory.close()
        os.close(self.memory_descriptor)
        if self.inflight_region:
            os.close(self.inflight_region[1][0])
        self.inflight_region = None

    def submit_request(self, tag, kind, sector, count, data, flags=0):
        slot = self.free_slots.pop()
        queue, head = slot % self.queue_count, slot * DESCRIPTORS_PER_SLOT
        address, is_transfer = self.get_slot_address(slot), kind in ("read", "write")
        length = count * SECTOR_BYTES * is_transfer
        self.requests[slot] = tag, kind, length
        header = self.COMMANDS[kind], 0, sector * is_transfer, sector, count, 0, UNSET_STATUS
        struct.pack_into("<IIQQIIB", self.memory, address, *header)
        if data:
            self.memory[address + DATA_OFFSET : address + DATA_OFFSET + length] = data
        body = (address + DATA_OFFSET, length) if is_transfer else (address + RANGE_OFFSET, 16)
        descriptors = [
            (address, 16, NEXT_FLAG),
            (*body, NEXT_FLAG | WRITE_FLAG * (kind == "read")),
            (address + STATUS_OFFSET, 1, WRITE_FLAG),
        ]
        for index, descriptor in enumerate(descriptors, head):
            struct.pack_into(
                "<QIHH", self.memory, queue * QUEUE_BYTES + 16 * index, *descriptor, index + 1
            )
        ring_word = (queue * QUEUE_BYTES + AVAILABLE_OFFSET) // 2
        self.words[ring_word + 2 + self.available_indexes[queue] % QUEUE_SIZE] = head
        self.available_indexes[queue] = (self.available_indexes[queue] + 1) & 0xFFFF
        self.words[ring_word + 1] = self.available_indexes[queue]
        os.eventfd_write(self.kick_descriptors[queue], 1)

    def take_completions(self, queue):
        while self.used_indexes[queue] != self.get_used_index(queue):
            element_offset = USED_OFFSET + 4 + 8 * (self.used_indexes[queue] % QUEUE_SIZE)
            [head] = struct.unpack_from("<I", self.memory, queue * QUEUE_BYTES + element_offset)
            slot, remainder = divmod(head, DESCRIPTORS_PER_SLOT)
            if remainder or slot not in self.requests or slot % self.queue_count != queue:
                raise ProtocolViolation(f"queue {queue} completes head {head}, which is not in use")
            tag, kind, length = self.requests.pop(slot)
            address = self.get_slot_address(slot)
            status = self.memory[address + STATUS_OFFSET]
            if status == UNSET_STATUS:
                raise ProtocolViolation(f"request {tag} completes without a status")
            data_address = address + DATA_OFFSET
            data = self.memory[data_address : data_address + length] if kind == "read" else None
            self.completions.append((tag, errno.EIO if status else 0, data))
            self.free_slots.append(slot)
            self.used_indexes[queue] = (self.used_indexes[queue] + 1) & 0xFFFF
            used_event_word = (queue * QUEUE_BYTES + AVAILABLE_OFFSET) // 2 + 2 + QUEUE_SIZE
            self.words[used_event_word] = self.used_indexes[queue]

    def get_descriptors(self):
        return [self.socket.fileno(), self.call_descriptor] if self.socket else [], []

    def process_events(self):
        """Appends to `completions` unless the guest is paused. Raises OSError when the connection
        has ended."""
        try:
            os.eventfd_read(self.call_descriptor)
        except BlockingIOError:
            pass
        for queue in range(self.queue_count if self.should_run else 0):
            self.take_completions(queue)
        try:
            next(self.protocol)
        except OSError:
            self.close_socket()
            raise

    def close(self):
        self.close_socket()
        self.release_shared_memory()
        for descriptor in self.call_descriptor, *self.kick_descriptors:
            os.close(descriptor)
