#!/usr/bin/python3
"""Checks that the zeros ahead of the log change no acknowledged write (B1, D1). Needs root.

Two servers have their store files on file systems of their own. In each round, 16 disks write
until every node crashes and the host loses its replay logs. One store is then erased, the other
is transformed, and all disks are read from that single copy.
Run it with `unshare --mount` if other programs create mount namespaces: their copy of a mount
keeps a file system shut down.

--file-system ext4|xfs, --seconds N and --seed N select the run.
--volatile puts the file systems on devices that lose unflushed sectors, hang and fail.
--other-program PATH creates the pool with that release, and alternates between both programs.
--control leaves out the crashes of the file systems and the transformations.
"""

import fcntl
import os
import random
import signal
import struct
import subprocess
import sys
import time

import nbd
from local_pool import MIB, LocalPool, get_option, reconnect_nbd, run_script, start_write
from volatile_device import FAILING_SYNC, HANGING, POWERED_OFF, WORKING, VolatileDevice

DISK_COUNT, DISK_BYTES, SECTOR_BYTES = 16, MIB, 512
SECTOR_COUNT = DISK_BYTES // SECTOR_BYTES
SHUTDOWN_IOCTL, NO_LOG_FLUSH = 0x8004587D, 2
TRANSFORMATIONS = ("none", "sparse_copy", "buffered_preallocated", "dig_holes", "enlarge")


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


class FileSystem:
    def __init__(self, pool, server):
        self.image, self.directory = pool.root / f"{server}.image", pool.root / server
        self.path = self.directory / "device"
        self.directory.mkdir()
        run_command("truncate", "--size=640M", self.image)
        run_command(f"mkfs.{get_option('--file-system', 'ext4')}", "-q", self.image)
        self.device = VolatileDevice(str(self.image)) if "--volatile" in sys.argv else None
        pool.cleanup_actions.append(self.close)
        self.mount()
        link = pool.get_device_path(server)
        run_command("cp", "--sparse=always", link, self.path)
        run_command("sync", self.path)
        link.unlink()
        link.symlink_to(self.path)

    def mount(self):
        run_command("mount", "-o", "loop", self.image, self.directory)

    def close(self):
        self.set_state(WORKING)
        subprocess.run(["umount", "--lazy", self.directory])
        if self.device:
            self.device.close()

    def set_state(self, state):
        if self.device:
            self.device.state.value = state

    def cut_power(self):
        self.set_state(POWERED_OFF)
        if not self.device:
            descriptor = os.open(self.directory, os.O_RDONLY)
            fcntl.ioctl(descriptor, SHUTDOWN_IOCTL, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)

    def restore_power(self):
        for _ in range(100):
            if subprocess.run(["umount", "--quiet", self.directory]).returncode == 0:
                break
            time.sleep(0.1)
        if self.device:
            time.sleep(0.3)
            self.device.discard_unsynchronized_writes()
        self.mount()

    def erase_store(self, is_preallocated):
        os.truncate(self.path, 0)
        run_command(
            "fallocate" if is_preallocated else "truncate",
            "-l" if is_preallocated else "-s",
            "128M",
            self.path,
        )
        run_command("sync", self.path)

    def transform_store(self, transformation):
        copy = self.directory / "copy"
        if transformation == "sparse_copy":
            run_command("cp", "--reflink=never", "--sparse=always", self.path, copy)
        elif transformation == "buffered_preallocated":
            run_command("fallocate", "-l", self.path.stat().st_size, copy)
            run_command(
                "dd",
                f"if={self.path}",
                f"of={copy}",
                "bs=64k",
                "conv=sparse,notrunc",
                "status=none",
            )
        elif transformation == "dig_holes":
            run_command("fallocate", "--dig-holes", self.path)
        elif transformation == "enlarge":
            run_command("truncate", "--size=+33M", self.path)
        if copy.exists():
            copy.rename(self.path)


class Disk:
    """`versions` has the acknowledged version of each sector. Pending writes do not overlap."""

    def __init__(self, uri):
        self.uri, self.versions, self.pending = uri, [0] * SECTOR_COUNT, {}
        self.write_count = 0

    def start_random_write(self):
        count = random.choice([1, 8, 8, 8, 8, 16, 16, 128] * 8 + [1024])
        first = random.randrange(SECTOR_COUNT - count)
        if all(
            first >= other.stop or first + count <= other.start
            for other, _ in self.pending.values()
        ):
            version = random.getrandbits(63)
            cookie = start_write(self.handle, encode_sector(version) * count, first * SECTOR_BYTES)
            self.pending[cookie] = (range(first, first + count), version)

    def collect_replies(self):
        while self.handle.aio_in_flight() and self.handle.poll(0):
            pass
        for cookie in [key for key in self.pending if self.handle.aio_command_completed(key)]:
            sectors, version = self.pending.pop(cookie)
            self.versions[sectors.start : sectors.stop] = [version] * len(sectors)
            self.write_count += 1

    def count_wrong_sectors(self):
        self.handle = reconnect_nbd(self.uri)
        buffer = nbd.Buffer(DISK_BYTES)
        cookie, deadline = self.handle.aio_pread(buffer, 0), time.monotonic() + 60
        while not self.handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                raise TimeoutError(f"a read of {self.uri} did not complete within 60 s")
            self.handle.poll(100)
        data, wrong_count = buffer.to_bytearray(), 0
        in_doubt = {
            index: version for sectors, version in self.pending.values() for index in sectors
        }
        for index, expected in enumerate(self.versions):
            sector = data[index * SECTOR_BYTES : (index + 1) * SECTOR_BYTES]
            if index in in_doubt and sector == encode_sector(in_doubt[index]):
                self.versions[index] = in_doubt[index]
            elif sector != encode_sector(expected):
                wrong_count += 1
        self.pending = {}
        return wrong_count


def encode_sector(version):
    return struct.pack("<Q", version) * (SECTOR_BYTES // 8)


def run_writes(disks, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for disk in disks:
            disk.collect_replies()
            if len(disk.pending) < 2:
                disk.start_random_write()
        time.sleep(0.0002)


def main(is_control):
    random.seed(get_option("--seed", 1))
    programs = [get_option("--other-program", "flowdisk"), "flowdisk"]
    with LocalPool(servers=2, server_iops=0, program=programs[0]) as pool:
        disks = [Disk(pool.create_attached_disk(f"d{index}", "1M")) for index in range(DISK_COUNT)]
        pool.control("down")
        systems = [FileSystem(pool, server) for server in pool.servers]
        pool.control("up")
        deadline, round_index = time.monotonic() + get_option("--seconds", 120), 0
        while True:
            if wrong_count := sum(disk.count_wrong_sectors() for disk in disks):
                return (
                    True,
                    f"expected 0 wrong sectors after round {round_index}, got {wrong_count}",
                )
            write_count = sum(disk.write_count for disk in disks)
            if time.monotonic() > deadline:
                return False, f"{round_index} crashes lost none of {write_count} writes"
            pool.wait_until_ready()
            process_ids = {
                name: process_id
                for name, process_id in pool.get_process_ids().items()
                if name.startswith(("etcd", "server", "host"))
            }
            survivor, erased = random.sample(systems, 2)
            for system in systems:
                # A copy must be durable before a power loss, but the server has already opened it.
                run_command("sync", system.directory)
            run_writes(disks, random.choice([0.05, 0.3, 1, 2]))
            # Without etcd, the partner cannot evict the survivor and become the last full copy.
            os.kill(process_ids["etcd-0"], signal.SIGSTOP)
            fault = "kill" if is_control else random.choice(["kill", "power", "power"])
            if survivor.device and fault == "power" and random.random() < 0.5:
                state = random.choice([HANGING, FAILING_SYNC])
                survivor.set_state(state)
                run_writes(disks, 0.3)
                fault += f" after state {state}"
            if fault != "kill":
                survivor.cut_power()
            for disk in disks:
                disk.collect_replies()
            running = pool.get_process_ids() if fault != "kill" else process_ids
            pool.simulate_power_loss(
                {name: process_ids[name] for name in process_ids if name in running}
            )
            if fault != "kill":
                survivor.restore_power()
            transformation = "none" if is_control else random.choice(TRANSFORMATIONS)
            erased.erase_store(random.random() < 0.5)
            survivor.transform_store(transformation)
            round_index += 1
            pool.program = programs[round_index % 2]
            print(
                round_index,
                fault,
                transformation,
                write_count,
                survivor.path.stat().st_blocks // 2048,
                "MiB",
                flush=True,
            )
            pool.control("start", *process_ids)


run_script(main)
