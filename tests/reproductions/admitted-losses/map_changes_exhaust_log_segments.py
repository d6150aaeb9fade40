#!/usr/bin/python3
"""Saved cluster maps use up the log's reserved segments, and servers exit (S3, B3).

A server appends each new map to its log without a check for space, while compaction waits in the
device queue. The stores are small and well filled, the map is large, and the devices are slow.
Under overwrites, the operator repeats a drain once a second.

--control changes no map. --size-mib, --groups and --speed change the set-up.
"""

import subprocess
import time

from local_pool import MIB, LocalPool, connect_nbd, get_option, read_label, run_script


def main(is_control):
    setting = f"pool.group_count={get_option('--groups', 8192)}"
    with LocalPool(setting, server_size=f"{get_option('--size-mib', 32)}M") as pool:

        def count_exits():
            return {
                server: pool.read_log(server).count("no free segment") for server in pool.servers
            }

        size_mib = int(0.58 * pool.get_status()["capacity_bytes"] / 2 / MIB) - 2
        uri = pool.create_attached_disk("vm", f"{size_mib}M")
        handle = connect_nbd(uri)
        for index in range(size_mib):
            handle.pwrite(b"x" * MIB, index * MIB)
        writer = subprocess.Popen(
            [
                "fio",
                "--name=writer",
                "--thread",
                "--ioengine=nbd",
                f"--uri={uri}",
                "--rw=randwrite",
                "--bs=4k",
                "--iodepth=16",
                "--rate_iops=3000",
                "--time_based",
                "--runtime=120",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        pool.cleanup_actions += [writer.wait, writer.kill]
        time.sleep(12)
        pool.control("slow", *pool.servers, "--speed", get_option("--speed", 0.01))
        deadline = time.monotonic() + 40
        change_count = 0
        while time.monotonic() < deadline and not any(count_exits().values()):
            if not is_control:
                pool.run("server", "drain", "--allow-overcommit", "server-2")
                change_count += 1
            time.sleep(1.1)
        writer.kill()
        exited_servers = [server for server, count in count_exits().items() if count]
        pool.control("slow", *pool.servers, "--speed", 1)
        for _ in range(3):
            pool.control("start", *pool.servers, check=False)
            time.sleep(8)
        stopped_servers = sorted(set(pool.servers) - set(pool.get_process_ids()))
        print(
            "log lines with 'no free segment':",
            count_exits(),
            "map epoch:",
            pool.get_status().get("map_epoch"),
        )
        return (
            bool(exited_servers),
            (
                f"expected no exit, got exits of {exited_servers} after {change_count} drain"
                f" commands; stopped after three more starts: {stopped_servers}; reads complete:"
                f" {read_label(handle) != 'timeout'}"
            ),
        )


run_script(main)
