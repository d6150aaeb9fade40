"""A FUSE file that passes through to a server's store, and can lose unsynchronized sectors, hang or
fail."""
import errno
import multiprocessing
import os
import random
import stat
import subprocess
import threading
import time

import fusepy

WORKING, POWERED_OFF, HANGING, FAILING_SYNC = range(4)
SYNC_SECONDS = 0.002


class DeviceFileSystem(fusepy.Operations):
    def __init__(self, path, state, lost_sector_count):
        self.descriptor, self.state, self.lost_sector_count = (
            os.open(path, os.O_RDWR),
            state,
            lost_sector_count,
        )
        self.undo_log, self.mutex, self.write_count = [], threading.Lock(), 0

    def getattr(self, path, handle=None):
        if path == "/":
            return dict(st_mode=stat.S_IFDIR | 0o700, st_nlink=2)
        return dict(
            st_mode=stat.S_IFREG | 0o600, st_nlink=1, st_size=os.fstat(self.descriptor).st_size
        )

    def check_state(self, *failing_states):
        while self.state.value == HANGING:
            time.sleep(0.01)
        if self.state.value in failing_states:
            raise fusepy.FuseOSError(errno.EIO)

    def read(self, path, size, offset, handle):
        self.check_state()
        return os.pread(self.descriptor, size, offset)

    def write(self, path, data, offset, handle):
        self.check_state(POWERED_OFF)
        with self.mutex:
            self.write_count += 1
            self.undo_log.append(
                (self.write_count, offset, os.pread(self.descriptor, len(data), offset))
            )
            return os.pwrite(self.descriptor, data, offset)

    def fsync(self, path, data_only, handle):
        write_count = self.write_count
        time.sleep(SYNC_SECONDS)
        self.check_state(POWERED_OFF, FAILING_SYNC)
        with self.mutex:
            self.undo_log = [entry for entry in self.undo_log if entry[0] > write_count]

    def utimens(self, path, times=None):
        """Serves as the command that discards a random part of the unsynchronized writes."""
        share, step = random.choice([0.02, 0.2, 0.5, 1]), random.choice([512, 4096])
        with self.mutex:
            while self.undo_log:
                _, offset, data = self.undo_log.pop()
                for start in range(0, len(data), step):
                    if random.random() < share:
                        self.lost_sector_count.value += (
                            os.pwrite(self.descriptor, data[start : start + step], offset + start)
                            // 512
                        )


class VolatileDevice:
    def __init__(self, path):
        self.path, self.mount_point = path, path + ".mount"
        self.state, self.lost_sector_count = multiprocessing.RawValue(
            "i", WORKING
        ), multiprocessing.RawValue("i", 0)
        os.rename(path, path + ".backing")
        os.mkdir(self.mount_point)
        os.symlink(self.mount_point + "/device", path)
        self.process = multiprocessing.Process(
            daemon=True,
            target=lambda: fusepy.FUSE(
                DeviceFileSystem(path + ".backing", self.state, self.lost_sector_count),
                self.mount_point,
                foreground=True,
                allow_other=True,
                big_writes=True,
            ),
        )
        self.process.start()
        deadline = time.monotonic() + 10
        while not os.path.ismount(self.mount_point):
            if time.monotonic() > deadline or not self.process.is_alive():
                raise OSError(f"cannot mount {self.mount_point}")
            time.sleep(0.02)

    def discard_unsynchronized_writes(self):
        os.utime(self.path)
        self.state.value = WORKING

    def erase_contents(self):
        size = os.path.getsize(self.path + ".backing")
        os.truncate(self.path + ".backing", 0)
        os.truncate(self.path + ".backing", size)

    def close(self):
        self.state.value = WORKING
        subprocess.run(["umount", "--lazy", self.mount_point])
        self.process.kill()
        self.process.join()
