#!/usr/bin/python3
"""`cluster wipe` of a host fails while its socket holder saves the replay log (ADMIN-63).

--control writes nothing, so the log is empty.
"""

import time

from local_pool import BLOCK_BYTES, LocalPool, create_block, reconnect_nbd, run_script

WIPE_COUNT = 20


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=0, server_size="32M") as pool:
        uri, failure_count = pool.create_attached_disk("vm", "4M"), 0
        for _ in range(WIPE_COUNT):
            handle = reconnect_nbd(uri)
            for index in range(0 if is_control else 50):
                handle.pwrite(create_block("data"), index * BLOCK_BYTES)
            result = pool.control("wipe", "host-0", check=False)
            time.sleep(0.3)
            failure_count += result.returncode != 0 or (pool.directory / "state/host-0").exists()
            del handle
            pool.control("start", "host-0")
        return failure_count > 0, f"expected no failed wipe, got {failure_count} of {WIPE_COUNT}"


run_script(main)
