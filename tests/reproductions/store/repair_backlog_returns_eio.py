#!/usr/bin/python3
"""Reads fail with EIO although a running server has an intact copy of every sector.

128 MiB of guest data on server-0's device are corrupt. server-1 is stopped, and the rebuild copies
lost markers to server-2. Reads of those sectors wait, as documented. server-1 returns with the
intact copies, but serves no read while it catches up. No server is down now, so the host fails a
read after about 1.5 s, while the repair of its range still waits in the servers' repair queues.
A reserved and a greedy disk load the pool meanwhile.

--control keeps server-1 running.
"""

import random
import subprocess
import time

import nbd
from local_pool import SetupError, connect_nbd, run_script
from store_pool import KIB, MIB, LocalPool, corrupt_marked_sectors, write_chunks

BLOCK_BYTES = 8 * KIB
READ_BYTES = 64 * KIB
DISK_BYTES = 192 * MIB
READ_COUNT = 500
MARKER = b"GUESTDAT"


def create_contents(offset):
    offsets = range(offset, offset + READ_BYTES, BLOCK_BYTES)
    return b"".join((MARKER + b"%012d" % start).ljust(BLOCK_BYTES, b".") for start in offsets)


def start_reader(pool, uri):
    command = ["fio", "--name=reader", "--ioengine=nbd", f"--uri={uri}", "--rw=randread"]
    command += ["--bs=64k", "--iodepth=32", "--time_based", "--runtime=200", "--thread"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    pool.cleanup_actions += [process.wait, process.kill]


def count_failed_reads(handle, start_server=None):
    """Reads random ranges at depth 16. Calls `start_server` once, after 2 s."""
    pending, failure_count = {}, 0
    offsets = random.Random(1).sample(range(0, DISK_BYTES, READ_BYTES), READ_COUNT)
    start_time = time.monotonic()
    while offsets or pending:
        while offsets and len(pending) < 16:
            buffer, offset = nbd.Buffer(READ_BYTES), offsets.pop()
            pending[handle.aio_pread(buffer, offset)] = (buffer, offset)
        handle.poll(100)
        for cookie, (buffer, offset) in list(pending.items()):
            try:
                if not handle.aio_command_completed(cookie):
                    continue
                if buffer.to_bytearray() != create_contents(offset):
                    print(f"wrong data at offset {offset}")
                    failure_count += 1
            except nbd.Error as error:
                if failure_count == 0:
                    print(f"first error: {error.errno} at offset {offset}")
                failure_count += 1
            del pending[cookie]
        if start_server and time.monotonic() - start_time > 2:
            start_server()
            start_server = None
        if time.monotonic() - start_time > 60:
            raise SetupError("the reads did not complete within 60 s")
    return failure_count


def main(is_control):
    # Few groups shorten the rebuild, which waits 2 s in each group that has a lost extent.
    with LocalPool(server_size="768M", server_iops=10000, settings=["pool.group_count=48"]) as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "1G"))
        greedy_uri = pool.create_attached_disk("greedy", "1G")
        reserved_uri = pool.create_attached_disk("reserved", "1G", "--reservation", 16000)
        for offset in range(0, DISK_BYTES, READ_BYTES):
            handle.pwrite(create_contents(offset), offset)
        time.sleep(2)
        print("corrupt blocks on server-0:", corrupt_marked_sectors(pool, "server-0", MARKER))
        if not is_control:
            pool.control("stop", "server-1")
            pool.wait_for_rebuild(servers_up=2)
        # server-1 misses these writes, so its catch-up takes some seconds.
        write_chunks(handle, 512, 96)
        start_reader(pool, greedy_uri)
        start_reader(pool, reserved_uri)
        failure_count = count_failed_reads(
            handle, None if is_control else lambda: pool.control("start", "server-1")
        )
        time.sleep(15)
        later_count = count_failed_reads(handle)
        return (
            failure_count + later_count > 0,
            (
                f"expected 0 failed reads, got {failure_count} of {READ_COUNT}, "
                f"and {later_count} of the same reads 15 s later"
            ),
        )


run_script(main)
