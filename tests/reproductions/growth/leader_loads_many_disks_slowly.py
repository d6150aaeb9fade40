#!/usr/bin/python3
"""A new leader's load time grows with the square of the disk count; the API is down meanwhile.

--disks detached disks are created (the API admits 1,000,000), the leader is killed, and
`flowdisk status` must succeed within its wait for an election. --control uses 20,000 disks.
"""

import json
import time

import psutil

from local_pool import LocalPool, SetupError, get_option, run_script
from pool_load import ApiClient

BATCH_DISK_COUNT = 20_000


def main(is_control):
    disk_count = BATCH_DISK_COUNT if is_control else get_option("--disks", 400_000)
    with LocalPool(managers=2) as pool:
        nodes = json.loads(pool.control("ps", "--json").stdout)
        leader = next(node["name"] for node in nodes if node.get("leader") or node.get("is_leader"))
        client = ApiClient(pool, int(leader[-1]))
        for first in range(0, disk_count, BATCH_DISK_COUNT):
            disks = [
                {"name": f"volume-{first + index:036}", "size_bytes": 1 << 30}
                for index in range(BATCH_DISK_COUNT)
            ]
            status, body = client.send_request("POST", "/v1/bulk/create", {"disks": disks})
            if status != 201:
                raise SetupError(f"bulk creation failed: {status} {body}")
        pool.control("kill", leader)
        psutil.cpu_percent(percpu=True)
        start, errors = time.monotonic(), []
        while (
            result := pool.run("status", check=False)
        ).returncode != 0 and time.monotonic() < start + 150:
            errors.append(result.stderr.strip())
        usage = psutil.cpu_percent(percpu=True)
        print("CPU use:", [usage[core] for core in psutil.Process().cpu_affinity()], *errors[:1])
        return (
            bool(errors),
            (
                f"expected `status` to succeed after a failover with {disk_count} disks, got"
                f" {len(errors)} failures and no API for {time.monotonic() - start:.1f} s"
            ),
        )


run_script(main)
