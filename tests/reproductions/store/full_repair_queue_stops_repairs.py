#!/usr/bin/python3
"""After 4,096 ranges have lost both copies, a server repairs nothing any more.

Ranges without an intact copy stay in the repair queue for ever, and a full queue drops new ranges.
Disk `damaged` has 7,000 sectors (3.4 MiB) that are corrupt on both copies. Then 400 blocks of disk
`other` become corrupt on server-0 only. The scrubber finds them, but they are not repaired in four
scrub periods, at health `ok`. A later replacement of server-1's device loses those that it shared.

--control corrupts only 100 sectors of `damaged`.
"""

import time

import nbd
from local_pool import SetupError, connect_nbd, run_script
from store_pool import LocalPool, corrupt_marked_sectors

SERVERS = ["server-0", "server-1", "server-2"]
SETTINGS = ["pool.scrub_period_hours=0.002", "pool.group_count=48"]
BLOCK_COUNT = 600


def get_counter(pool, name):
    return pool.get_json("server", "list")[0][name]


def wait_for_scrub(pool, corrupt_count):
    for _ in range(60):
        time.sleep(1)
        if get_counter(pool, "corrupt_extents") >= corrupt_count:
            return
    raise SetupError(f"{get_counter(pool, 'corrupt_extents')} of {corrupt_count} found in 60 s")


def count_failed_reads(handle):
    failure_count = 0
    for first_index in range(0, BLOCK_COUNT, 100):
        indexes = range(first_index, first_index + 100)
        cookies = [handle.aio_pread(nbd.Buffer(4096), index * 65536) for index in indexes]
        deadline = time.monotonic() + 20
        while handle.aio_in_flight() and time.monotonic() < deadline:
            handle.poll(100)
        for cookie in cookies:
            try:
                failure_count += not handle.aio_command_completed(cookie)
            except nbd.Error:
                failure_count += 1
    return failure_count


def main(is_control):
    with LocalPool(server_size="512M", settings=SETTINGS) as pool:
        damaged = connect_nbd(pool.create_attached_disk("damaged", "1G"))
        other = connect_nbd(pool.create_attached_disk("other", "1G"))
        for index in range(100 if is_control else 7000):
            damaged.pwrite(b"BOTHCOPIES".ljust(512, b"."), index * 4096)
        for index in range(BLOCK_COUNT):
            other.pwrite(b"SINGLECOPY".ljust(4096, b"."), index * 65536)
        time.sleep(2)
        # Running servers would repair the first copies from the others in the meantime.
        pool.control("kill", *SERVERS)
        counts = [corrupt_marked_sectors(pool, server, b"BOTHCOPIES") for server in SERVERS]
        pool.control("start", *SERVERS)
        wait_for_scrub(pool, counts[0])
        previous_count = get_counter(pool, "repaired_extents")
        corrupt_count = corrupt_marked_sectors(pool, "server-0", b"SINGLECOPY")
        time.sleep(30)
        repaired_count = get_counter(pool, "repaired_extents") - previous_count
        print("health:", pool.get_json("status")["health"])
        print("can_stop of server-1:", pool.get_json("server", "list")[1]["can_stop"])

        pool.control("wipe", "server-1")
        pool.control("start", "server-1")
        time.sleep(3)
        pool.wait_until_ready()
        failure_count = count_failed_reads(other)
        return (
            repaired_count < corrupt_count or failure_count > 0,
            (
                f"expected {corrupt_count} repairs and 0 failed reads of the other disk, got "
                f"{repaired_count} repairs and {failure_count} of {BLOCK_COUNT} failed reads"
            ),
        )


run_script(main)
