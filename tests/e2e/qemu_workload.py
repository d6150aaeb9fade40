"""Verified, unaligned I/O through QEMU's NBD client, with the options of docs/vms.md."""

import random
import socket
import subprocess

import nbd
from local_cluster import connect_nbd, get_socket_path, wait_until
from verified_workload import VerifiedWorkload

QUEUE_DEPTH = 16
SECTOR_BYTES = 512
MAX_REQUEST_SECTORS = 300


class QemuWorkload(VerifiedWorkload):
    """Keeps QUEUE_DEPTH requests in flight.

    One qemu-nbd process stands for the VM. It opens the disk's socket once, by its original path,
    and exports the disk again at relay_path."""

    def __init__(self, uri, relay_path):
        super().__init__(uri)
        self.uri = f"nbd+unix:///?socket={relay_path}"
        self.relay_path = relay_path
        self.image_options = (
            "driver=raw,file.driver=nbd,file.server.type=unix,file.reconnect-delay=600,"
            f"file.discard=unmap,file.server.path={get_socket_path(uri)}"
        )

    def __enter__(self):
        command = ["qemu-nbd", "--persistent", "--discard=unmap", f"--socket={self.relay_path}"]
        self.process = subprocess.Popen([*command, "--image-opts", self.image_options])
        # qemu-nbd does not retry its first connection, so no fault may precede that.
        wait_until(self.is_listening, "qemu-nbd listens")
        return super().__enter__()

    def __exit__(self, *error):
        try:
            super().__exit__(*error)
        finally:
            self.process.kill()
            self.process.wait()

    def start_request(self, handle, slot):
        """Returns the cookie, the range and a read's buffer. Each slot has its own region."""
        region_sectors = len(self.expected) // SECTOR_BYTES // QUEUE_DEPTH
        sector_count = random.randint(1, random.choice([16, MAX_REQUEST_SECTORS]))
        first_sector = slot * region_sectors + random.randint(0, region_sectors - sector_count)
        offset, length = first_sector * SECTOR_BYTES, sector_count * SECTOR_BYTES
        extent = slice(offset, offset + length)
        (operation,) = random.choices(["read", "write", "zero"], [10, 9, 1])
        if operation == "read":
            buffer = nbd.Buffer(length)
            return handle.aio_pread(buffer, offset), extent, buffer
        if operation == "zero":
            self.expected[extent] = bytes(length)
            return handle.aio_zero(length, offset), extent, None
        self.expected[extent] = random.randbytes(length)
        buffer = nbd.Buffer.from_bytearray(self.expected[extent])
        return handle.aio_pwrite(buffer, offset), extent, None

    def issue_requests(self):
        with connect_nbd(self.uri) as handle:
            requests = {slot: self.start_request(handle, slot) for slot in range(QUEUE_DEPTH)}
            while requests:
                handle.poll(-1)
                for slot, (cookie, extent, buffer) in list(requests.items()):
                    if not handle.aio_command_completed(cookie):
                        continue
                    is_equal = buffer is None or buffer.to_bytearray() == self.expected[extent]
                    assert is_equal, f"a read returned wrong data in {extent}"
                    self.write_count += buffer is None
                    del requests[slot]
                    if not self.stop_event.is_set():
                        requests[slot] = self.start_request(handle, slot)

    def is_listening(self):
        with socket.socket(socket.AF_UNIX) as connection:
            return connection.connect_ex(str(self.relay_path)) == 0
