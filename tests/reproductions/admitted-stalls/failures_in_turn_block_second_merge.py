#!/usr/bin/python3
"""Four server failures in turn, never two at once, leave groups waiting for the last one (B3, A7).

Under a reserved write load, servers 0, 1, 2 and 0 fail. Each failure comes after the previous
server has rejoined, and before it has caught up. Slow devices stand for a realistic amount of data.
The third merge needs the base of the second.

--control leaves the fourth failure out.
"""

import subprocess
import time

from local_pool import MIB, STRIPE_BYTES, LocalPool, connect_nbd, run_script, wait_until
from request_probe import TIMEOUT_SECONDS, describe_status, run_requests, write_range


def main(is_control):
    with LocalPool("pool.group_count=6", server_size="384M") as pool:
        uri = pool.create_attached_disk("load", "128M")
        write_range(connect_nbd(uri), 128 * MIB)
        handle = connect_nbd(pool.create_attached_disk("vm", "1M"))
        write_range(handle, MIB)
        pool.run("disk", "set-policy", "load", "--reservation=650")
        pool.control("slow", *pool.servers, "--speed", 0.05)
        load = subprocess.Popen(
            [
                "fio",
                "--name=load",
                "--thread",
                "--ioengine=nbd",
                f"--uri={uri}",
                "--rw=randwrite",
                "--bs=64k",
                "--iodepth=16",
                "--size=128M",
                "--time_based",
                "--runtime=200",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        pool.cleanup_actions += [load.wait, load.kill]
        offsets = range(0, 6 * STRIPE_BYTES, STRIPE_BYTES)
        for index in range(3 if is_control else 4):
            server = pool.servers[index % 3]
            pool.control("kill", server)
            start_time = time.monotonic()
            time.sleep(1)
            results = run_requests(handle, "read", offsets)
            print(
                f"{server} down: {results} after {time.monotonic() - start_time:.1f} s",
                describe_status(pool),
            )
            if set(results) != {"ok"}:
                break
            time.sleep(max(0, start_time + 12 - time.monotonic()))
            pool.control("start", server)
            wait_until(lambda: pool.get_status()["servers_up"] == 3, f"{server} rejoins")
        return (
            set(results) != {"ok"},
            (
                f"expected 6 reads within {TIMEOUT_SECONDS} s with one server down, got"
                f" {results} at failure {index + 1}"
            ),
        )


run_script(main)
