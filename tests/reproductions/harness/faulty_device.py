"""A FUSE file with faults that are selected by content. Needs root.

A write that contains `<torn>` is stored without that sector, and
never succeeds, as in a power loss. Reads that
contain the marker of `set_unreadable_marker` fail with EIO.
"""

import ctypes
import errno
import os
import select
import stat
import struct
import subprocess
import sys
import time

FORGET, GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC = 2, 3, 14, 15, 16, 17, 18, 20
FLUSH, INIT, INTERRUPT, BATCH_FORGET = 25, 26, 36, 42
INIT_FLAGS = 1 << 0 | 1 << 5 | 1 << 15 | 1 << 22  # ASYNC_READ, BIG_WRITES, ASYNC_DIO, MAX_PAGES
OPEN_FLAGS = 1 << 0 | 1 << 6  # DIRECT_IO, PARALLEL_DIRECT_WRITES
MNT_DETACH = 2
MAX_WRITE_BYTES = 1 << 20


class FaultyDevice:
    """Puts the FUSE file in front of the device file of a stopped server."""

    def __init__(self, pool, server):
        device_path = pool.get_device_path(server)
        self.image_path = pool.root / f"{server}.image"
        mount_path = pool.root / f"{server}.mount"
        mount_path.touch()
        device_path.rename(self.image_path)
        self.process = subprocess.Popen(
            [sys.executable, __file__, self.image_path, mount_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        pool.cleanup_actions += [self.process.wait, self.process.stdin.close]
        if not self.process.stdout.readline():
            raise RuntimeError(f"cannot mount a FUSE file at {mount_path}")
        device_path.symlink_to(mount_path)

    def set_unreadable_marker(self, marker):
        """A `marker` of "none" ends the errors."""
        self.process.stdin.write(f"{marker}\n".encode())
        self.process.stdout.readline()


def serve_file(image_path, mount_path):
    libc = ctypes.CDLL(None, use_errno=True)
    image, channel = os.open(image_path, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={channel},rootmode=100000,user_id={os.getuid()},group_id={os.getgid()}"
    if libc.mount(b"media-error", mount_path.encode(), b"fuse", 0, options.encode()) != 0:
        raise OSError(ctypes.get_errno(), "mount failed")
    print("ready", flush=True)
    marker, delayed_errors = b"none", []

    def send_reply(request_id, body=b"", error=0):
        os.write(channel, struct.pack("<IiQ", 16 + len(body), -error, request_id) + body)

    while True:
        readable = select.select([channel, 0], [], [], 0.01 if delayed_errors else None)[0]
        while delayed_errors and delayed_errors[0][0] <= time.monotonic():
            send_reply(delayed_errors.pop(0)[1], error=errno.EIO)
        if 0 in readable:
            if not (words := os.read(0, 256).split()):
                libc.umount2(mount_path.encode(), MNT_DETACH)
                return
            marker = words[0]
            print("done", flush=True)
        if channel not in readable:
            continue
        request = os.read(channel, MAX_WRITE_BYTES + 4096)
        opcode, request_id = struct.unpack_from("<IQ", request, 4)
        if opcode in (READ, WRITE):
            offset, size = struct.unpack_from("<QI", request, 48)
            if opcode == WRITE:
                data = request[80:]
                if (index := data.find(b"<torn>")) >= 0:
                    index -= index % 512
                    os.pwrite(image, data[:index], offset)
                    os.pwrite(image, data[index + 512 :], offset + index + 512)
                    delayed_errors.append((time.monotonic() + 1.5, request_id))
                else:
                    send_reply(request_id, struct.pack("<I4x", os.pwrite(image, data, offset)))
            elif marker in (data := os.pread(image, size, offset)) and marker != b"none":
                send_reply(request_id, error=errno.EIO)
            else:
                send_reply(request_id, data)
        elif opcode == INIT:
            fields = (7, 31, 0, INIT_FLAGS, 256, 200, MAX_WRITE_BYTES, 1, 256)
            send_reply(request_id, struct.pack("<4I2H2IH34x", *fields))
        elif opcode == GETATTR:
            size = os.fstat(image).st_size
            fields = (3600, 1, size, size // 512, stat.S_IFREG | 0o600, 1, 4096)
            send_reply(request_id, struct.pack("<Q8x3Q36x2I12xI4x", *fields))
        elif opcode == OPEN:
            send_reply(request_id, struct.pack("<8xI4x", OPEN_FLAGS))
        elif opcode == STATFS:
            send_reply(request_id, bytes(80))
        elif opcode in (FSYNC, FLUSH, RELEASE):
            send_reply(request_id)
        elif opcode not in (FORGET, BATCH_FORGET, INTERRUPT):
            send_reply(request_id, error=errno.ENOSYS)


if __name__ == "__main__":
    serve_file(*sys.argv[1:])
