#!/usr/bin/python3
"""Drains and removals of a dead and a live server race with a rebuild and a manager's crash (O21,
O22, B1).

'drain --wait' must not succeed while groups still need the server, as it does for one that is down.
Each server is wiped as soon as its removal succeeds. --three-drains drains three of four servers at
once instead, of which at least one must be refused. --control leaves out both crashes.
"""

import concurrent.futures
import time

from deployed_cluster import log_message
from agent_pool import run_main
from operator_pool import Cluster
from verified_disk import ModelDisk, create_disk, finish_workload, start_workload


def run_test(arguments):
    with concurrent.futures.ThreadPoolExecutor(8) as executor, Cluster(
        servers=4, managers=2, server_size="1G"
    ) as cluster:
        disk = ModelDisk(create_disk(cluster, "data", "256M"))
        disk.fill_disk()
        workload, failures = start_workload(cluster), []
        cluster.control("slow", *cluster.list_names("server", "servers"), "--speed=0.25")

        def drain_server(name):
            result = cluster.run("server", "drain", name, "--wait", check=False)
            log_message(
                f"drain of {name}: status"
                f" {result.returncode} {result.stdout.strip()[-60:]!r}"
                f" {result.stderr.strip()[-200:]}"
            )
            if result.returncode == 0:
                removal = cluster.run("server", "remove", name, check=False)
                if removal.returncode != 0 and any(
                    item["name"] == name for item in cluster.run_json("server", "list")
                ):
                    failures.append(f"'drain --wait' succeeded before: {removal.stderr.strip()}")
            return result.returncode

        def remove_server(name):
            deadline = time.monotonic() + 180
            while time.monotonic() < deadline:
                cluster.run("server", "remove", name, check=False)
                if all(item["name"] != name for item in cluster.run_json("server", "list")):
                    cluster.control("wipe", name)
                    return log_message(
                        f"{name} is removed and wiped: {cluster.get_status()['problems']}"
                    )
                time.sleep(0.1)
            failures.append(f"{name} was not removed within 180 s")

        if arguments.three_drains:
            if not any(list(executor.map(drain_server, ["server-0", "server-1", "server-2"]))):
                failures.append("all three drains were accepted")
        else:
            if not arguments.control:
                cluster.control("kill", "server-0")
            time.sleep(2)
            futures = [
                executor.submit(action, name)
                for action in (drain_server, remove_server)
                for name in ("server-0", "server-1")
            ]
            time.sleep(4)
            if not arguments.control:
                cluster.control("kill", cluster.get_status()["leader"])
            time.sleep(6)
            cluster.run("server", "undrain", "server-1")
            time.sleep(2)
            futures.append(executor.submit(drain_server, "server-1"))
            for future in futures:
                future.result()
        for item in cluster.run_json("server", "list"):
            cluster.control("slow", item["name"], "--speed=1", check=False)
        wrong_count = disk.count_wrong_sectors()
        has_failed, summary = finish_workload(workload)
        return (
            bool(has_failed or failures or wrong_count or disk.errors),
            (
                f"expected safe drains, got failures {failures}, {wrong_count} wrong sectors,"
                f" errors {set(disk.errors)}, and {summary}"
            ),
        )


run_main(
    run_test, __doc__, lambda parser: parser.add_argument("--three-drains", action="store_true")
)
