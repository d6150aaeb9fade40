#!/usr/bin/python3
"""Under load, a scrub pass takes several periods.

The scrub needs 1.5% of a device, as 5.2 TiB per week do at 75,000 units/s. It gets 2% of the
surplus only, so it falls behind beside a reserved disk (80% of the pool) and a greedy one.

--control runs no load.
"""

import subprocess
import time

from local_pool import connect_nbd, run_script
from store_pool import LocalPool, corrupt_marked_sectors

PERIOD_SECONDS = 18
SERVER_IOPS = 10000
BLOCK_COUNT = int(0.015 * SERVER_IOPS * PERIOD_SECONDS * 3 / 2)


def start_reader(pool, uri):
    command = ["fio", "--name=reader", "--ioengine=nbd", f"--uri={uri}", "--rw=randread"]
    command += ["--bs=64k", "--iodepth=32", "--time_based", "--runtime=100", "--thread"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    pool.cleanup_actions += [process.wait, process.kill]


def main(is_control):
    settings = [f"pool.scrub_period_hours={PERIOD_SECONDS / 3600}"]
    with LocalPool(server_size="512M", server_iops=SERVER_IOPS, settings=settings) as pool:
        handle = connect_nbd(pool.create_attached_disk("cold", "1G"))
        for index in range(BLOCK_COUNT):
            handle.pwrite(b"COLDDATA".ljust(8192, b"."), index * 65536)
        if not is_control:
            start_reader(pool, pool.create_attached_disk("greedy", "1G"))
            start_reader(pool, pool.create_attached_disk("reserved", "1G", "--reservation", 24000))
        time.sleep(3)
        corrupt_count = corrupt_marked_sectors(pool, "server-0", b"COLDDATA")
        time.sleep(2 * PERIOD_SECONDS)
        found_count = pool.get_json("server", "list")[0]["corrupt_extents"]
        return (
            found_count < corrupt_count,
            (
                f"expected {corrupt_count} corrupt blocks found within two periods, got"
                f" {found_count}, at health {pool.get_json('status')['health']}"
            ),
        )


run_script(main)
