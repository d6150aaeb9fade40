#!/usr/bin/python3
"""A checkpoint of a store with many small extents stalls the I/O of every disk (B3, S3).

One disk overwrites its data in requests of 512 B, until the stores are 87% full. No fault occurs,
and health is `ok`. A checkpoint then takes more segments than compaction keeps free, and the
servers run only maintenance until it ends. The script measures the reads of a second, light disk.
The devices are fast during the set-up only. The stall grows with the ratio of size to speed.

--control fills the stores to 60%. With --writes, the light disk writes before each read.
Format 2 charges no metadata, so those stores are only 70% full there. --full fills them to 97%, and
overwrites every sector.
"""

import re
import subprocess
import sys
import time

from local_pool import BLOCK_BYTES, MIB, LocalPool, connect_nbd, run_script, wait_until

DEVICE_IOPS = 1000
MAX_STALL_SECONDS = 10
MEASUREMENT_SECONDS = 190
# The ratio of the used space to the data, after the overwrites.
METADATA_FACTOR = 1.25


def start_fio(pool, uri, *options):
    process = subprocess.Popen(
        ["fio", "--name=load", "--thread", "--ioengine=nbd", f"--uri={uri}", *options],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    pool.cleanup_actions += [process.wait, process.kill]
    return process


def set_device_iops(pool, iops):
    pool.control("down")
    path = pool.directory / "cluster.toml"
    path.write_text(re.sub(r"iops = \d+", f"iops = {iops}", path.read_text()))
    pool.control("up")


def main(is_control):
    with LocalPool(servers=2, server_iops=200000, server_size="2560M") as pool:
        capacity_bytes = wait_until(
            lambda: pool.get_json("server", "list")[0]["capacity_bytes"], "the first report"
        )
        is_full = "--full" in sys.argv[1:]
        data_share = 0.97 if is_full else (0.6 if is_control else 0.87) / METADATA_FACTOR
        disk_mib = int(capacity_bytes * data_share) // MIB
        light_uri = pool.create_attached_disk("light", "1M")
        start_fio(pool, light_uri, "--rw=write", "--bs=1M").wait()
        uri = pool.create_attached_disk("busy", f"{disk_mib}M")
        start_fio(pool, uri, "--rw=write", "--bs=1M", "--iodepth=4").wait()
        # Adjacent extents of different sessions take 56 bytes each in a checkpoint, instead of 24.
        pool.run("disk", "detach", "busy", "--force")
        uri = pool.attach_disk("busy")
        overwrites = ("--rw=randwrite", "--bs=512")
        io_size = "100%" if is_full else "55%"
        start_fio(pool, uri, *overwrites, "--iodepth=128", f"--io_size={io_size}").wait()

        set_device_iops(pool, DEVICE_IOPS)
        start_fio(pool, uri, *overwrites, "--iodepth=4", "--randrepeat=0")
        handle = connect_nbd(light_uri)
        longest_wait = 0
        deadline = time.monotonic() + MEASUREMENT_SECONDS
        while time.monotonic() < deadline and longest_wait <= MAX_STALL_SECONDS:
            start = time.monotonic()
            if "--writes" in sys.argv[1:]:
                handle.pwrite(b"x" * BLOCK_BYTES, 0)
            handle.pread(BLOCK_BYTES, 0)
            longest_wait = max(longest_wait, time.monotonic() - start)
            time.sleep(0.2)
        print(pool.run("status").stdout, pool.run("event", "list").stdout)
        return longest_wait > MAX_STALL_SECONDS, (
            f"expected each request of the light disk within {MAX_STALL_SECONDS} s,"
            f" got {longest_wait:.1f} s"
        )


run_script(main)
