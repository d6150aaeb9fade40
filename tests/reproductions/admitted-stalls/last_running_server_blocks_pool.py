#!/usr/bin/python3
"""If the server that was stopped last does not return, the pool waits for it (B3, A7).

An idle pool's three servers stop 3 s apart, as in a shutdown. The first two start again. They hold
every acknowledged write, because a single server acknowledges none, but reads wait.

--variant start: all servers crash together, one starts 15 s before the others and fails again.
--control crashes all servers together, and starts the same two.
"""

import time

from local_pool import MIB, STRIPE_BYTES, LocalPool, connect_nbd, get_option, run_script
from request_probe import TIMEOUT_SECONDS, describe_status, run_requests, write_range


def main(is_control):
    with LocalPool("pool.group_count=48", server_size="64M") as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "3M"))
        write_range(handle, 3 * MIB)
        time.sleep(2)
        *others, last = pool.servers
        if is_control or get_option("--variant", "stop") == "start":
            process_ids = pool.get_process_ids()
            pool.crash_nodes({server: process_ids[server] for server in pool.servers})
            if not is_control:
                pool.control("start", last)
                time.sleep(15)
                pool.control("kill", last)
        else:
            for server in pool.servers:
                pool.control("stop", server)
                time.sleep(3)
        pool.control("start", *others)
        offsets = range(0, 3 * MIB, STRIPE_BYTES)
        results = run_requests(handle, "read", offsets)
        print(describe_status(pool))
        if has_bug := set(results) != {"ok"}:
            result = pool.run("server", "abandon", last, check=False)
            print(f"server abandon: status {result.returncode} {result.stderr.strip()}")
        return (
            has_bug,
            f"expected 48 reads within {TIMEOUT_SECONDS} s with 2 of 3 servers up, got {results}",
        )


run_script(main)
