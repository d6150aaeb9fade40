#!/usr/bin/python3
"""After the original servers have been replaced, an agent that restarts without direct paths stalls
for ever (B3, A5).

Until it has a map, an agent names a server to the coordinator by its index in node.toml. The
coordinator takes that as an index of the map, which keeps the removed servers. The host has its
newest files here. --control keeps the original servers."""

import re
import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    directory = pool.output_directory
    cluster_file = directory / "cluster.toml"

    def control_cluster(*arguments):
        pool.run_command("cluster", *arguments, "--dir", directory)

    try:
        control_cluster(
            "up",
            "--servers=2",
            "--hosts=1",
            "--managers=1",
            "--etcd=1",
            "--server-size=64M",
            "--set=pool.group_count=48",
        )
        workload = pool.start_workload(
            pool.create_attached_disk("data"), byte_count=8 << 20, interval_seconds=0.02
        )
        with cluster_file.open("a") as file:
            file.write(
                f'\n[[servers]]\nname = "new-{{0,1}}"\naddress = "{pool.network}.{{1,2}}"\nsize ='
                ' "64M"\n'
            )
        pool.run_command("config", "generate", cluster_file, "--output", directory)
        for name in ("new-0", "new-1"):
            control_cluster("start", name)
            pool.run_command("server", "add", name)
        pool.wait_until_ready()
        if not is_control:
            for name in ("server-0", "server-1"):
                pool.run_command("server", "drain", name, "--wait")
                control_cluster("stop", name)
                pool.run_command("server", "remove", name)
            cluster_file.write_text(
                re.sub(r'\[\[servers]]\nname = "server-\d"\n(.+\n)+', "", cluster_file.read_text())
            )
            pool.run_command("config", "generate", cluster_file, "--output", directory)
        control_cluster("cut-path", "host-0", "--path=all", "--mode=reset")
        time.sleep(5)
        log_message(f"longest stall up to the redirection: {workload.take_longest_stall():.1f} s")
        control_cluster("stop", "host-0")
        control_cluster("start", "host-0")
        time.sleep(25)
        stall = workload.take_longest_stall()
        return (
            stall > 10,
            (
                f"expected a stall under 10 s with two live coordinators, got {stall:.1f} s, "
                f"problems {pool.run_json('status')['problems']}"
            ),
        )
    finally:
        control_cluster("down")


run_script(run_scenario)
