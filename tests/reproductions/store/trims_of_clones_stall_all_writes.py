#!/usr/bin/python3
"""Scattered trims of clones in a full pool stop the writes of all other disks (S3, S11, B3).

A pool is filled until ENOSPC. Each of up to 30 clones of one image then trims every second block.
Afterwards a thin disk overwrites its own data, and a disk with reserved space writes new data.
A fix may refuse a clone or its trims, or make those trims wait.
Options: --control leaves the trims out. --4k trims blocks of 4 KiB instead of 512 B, in up to 60
clones, and sets rebuild_reserve = false.
"""

import sys

from local_pool import LocalPool, SetupError, run_script
from model_disk import ModelDisk

TIMEOUT_SECONDS, PROBE_END_SECTOR = 12, 4096


def main(is_control):
    has_large_trims = "--4k" in sys.argv
    trim_sectors, clone_count = (8, 60) if has_large_trims else (1, 30)
    settings = ["pool.rebuild_reserve=false"] if has_large_trims else []
    with LocalPool(*settings, servers=3, server_size="64M", server_iops=0) as pool:
        reserved = ModelDisk(pool, "reserved", "2M", "--reserve-space")
        ModelDisk(pool, "image", "32M").fill_sequentially()
        pool.run("snapshot", "create", "image@base")
        clones = [
            ModelDisk(pool, f"clone-{index}", "32M", "--from", "image@base")
            for index in range(clone_count)
        ]
        thin = ModelDisk(pool, "thin", "1G")
        result = thin.fill_sequentially()
        if "28" not in result["errors"] or result["cursor"] < 2 * PROBE_END_SECTOR:
            raise SetupError(f"the fill did not end with ENOSPC after 4 MiB: {result}")
        for clone in [] if is_control else clones:
            result = clone.run_load(
                trim=1,
                min=trim_sectors,
                max=trim_sectors,
                stride=2 * trim_sectors,
                depth=128,
                timeout=TIMEOUT_SECONDS,
                stop_at_error=1,
            )
            if result["unfinished"] or result["errors"]:
                break
        status = pool.get_status()
        print(f"used_bytes {status['used_bytes']}, capacity_bytes {status['capacity_bytes']}")
        results = {
            "overwrites": thin.fill_sequentially(end=PROBE_END_SECTOR, timeout=TIMEOUT_SECONDS),
            "reserved writes": reserved.fill_sequentially(timeout=TIMEOUT_SECONDS),
        }
        outcomes = {
            name: "a timeout" if result["unfinished"] else result["errors"] or "success"
            for name, result in results.items()
        }
        has_bug = any(outcome != "success" for outcome in outcomes.values())
        return has_bug, f"expected success within {TIMEOUT_SECONDS} s, got {outcomes}"


run_script(main)
