#!/usr/bin/python3
"""A host whose replay is refused still learns newer maps from the servers (FAIL-43).

No manager runs. In each round all servers crash just after acknowledged writes, and restart. The
agent is paused at a random time of its replay, while one more server crashes and returns. Reads
must then return the acknowledged data within 10 s. --control does not pause the agent.
"""

import os
import random
import signal
import time

from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    get_option,
    poll_requests,
    read_labels,
    run_script,
    start_write,
)

OFFSETS = [index * 7 * STRIPE_BYTES for index in range(64)]
ROUND_COUNT = 8
MAX_STALL_SECONDS = 10


def main(is_control):
    generator, max_stall_seconds = random.Random(get_option("--seed", 1)), 0
    with LocalPool(f"pool.group_count={get_option('--groups', 4)}") as pool:
        handle = connect_nbd(pool.create_attached_disk("disk", "32M"))
        pool.control("kill", "manager-0")
        for index in range(ROUND_COUNT):
            process_ids, label = pool.get_process_ids(), f"round-{index}"
            cookies = [start_write(handle, create_block(label), offset) for offset in OFFSETS]
            poll_requests(handle, MAX_STALL_SECONDS)
            pool.crash_nodes({name: process_ids[name] for name in pool.servers})
            if not all(handle.aio_command_completed(cookie) for cookie in cookies):
                raise SetupError(f"the writes have not completed within {MAX_STALL_SECONDS} s")
            pool.control("start", *pool.servers)
            time.sleep(generator.uniform(0, 0.6))
            if not is_control:
                os.kill(process_ids["host-0"], signal.SIGSTOP)
            server = generator.choice(pool.servers)
            pool.control("kill", server)
            time.sleep(generator.uniform(0, 1.5))
            pool.control("start", server)
            time.sleep(generator.uniform(0, 2))
            os.kill(process_ids["host-0"], signal.SIGCONT)
            start_time = time.monotonic()
            labels = set(read_labels(handle, OFFSETS, MAX_STALL_SECONDS))
            max_stall_seconds = max(max_stall_seconds, time.monotonic() - start_time)
            if labels != {label}:
                return True, f"expected only {label} within {MAX_STALL_SECONDS} s, got {labels}"
            time.sleep(2)
        return False, f"all reads were correct, and took at most {max_stall_seconds:.1f} s"


run_script(main)
