#!/usr/bin/python3
"""A rollback of a disk with reserved space purges deleted disks, and fails other writes (S7, S2).

The pool's data stays below 80% of the space that is open to new data. A disk with reserved space
is rolled back, which needs no room, while a thin disk writes new data and another one reads. The
deleted disk must stay recoverable, and no write may fail. The small extents and the write latency
of 2 ms have the effect of a disk of real size: the servers need several seconds to erase its data.
--control leaves the rollback out.
"""

import time

from local_pool import LocalPool, SetupError, run_script
from model_disk import ModelDisk, collect_result

OBSERVATION_SECONDS = 20


def main(is_control):
    with LocalPool(servers=3, server_size="512M", server_iops=10000, write_latency_us=2000) as pool:
        ModelDisk(pool, "deleted", "32M").fill_sequentially()
        pool.run("disk", "detach", "deleted")
        pool.run("disk", "delete", "deleted")
        database = ModelDisk(pool, "database", "230M", "--reserve-space")
        pool.run("snapshot", "create", "database@initial")
        database.fill_sequentially(min=1, max=1, stride=1, depth=256)
        pool.run("disk", "detach", "database")
        thin, reader = ModelDisk(pool, "thin", "8M"), ModelDisk(pool, "reader", "8M")
        reader.fill_sequentially()
        time.sleep(4)
        status = pool.get_status()
        used_share = status["used_bytes"] / (status["used_bytes"] + status["free_bytes"])
        print(f"the pool has used {used_share:.0%} of the space that is open to new data")
        if used_share > 0.78 or "deleted" not in pool.run("disk", "list-deleted").stdout:
            raise SetupError(
                f"used_share {used_share} is above 0.78, or the deleted disk is missing"
            )
        writes = thin.start_load(depth=1, seconds=OBSERVATION_SECONDS)
        reads = reader.start_load(read=1, min=128, max=128, seconds=OBSERVATION_SECONDS)
        time.sleep(1)
        if not is_control:
            pool.run("snapshot", "rollback", "database@initial")
        errors = collect_result(writes)["errors"]
        collect_result(reads)
        print(pool.run("event", "list", "--disk", "deleted").stdout)
        recovery = pool.run("disk", "recover", "deleted", check=False)
        return bool(errors or recovery.returncode), (
            f"expected a recovered disk and no error, got {recovery.stderr.strip() or 'the disk'}, "
            f"and errors {errors} (28 is ENOSPC)"
        )


run_script(main)
