#!/usr/bin/python3
"""Nodes create their I/O threads at the first load peak, and exit if the thread limit is reached
then.

The cluster runs as an unprivileged user. RLIMIT_NPROC of the idle servers (or, with --role host, of
the agent) is lowered, and fio then sends 1 MiB requests. --control leaves the limit unchanged.
"""

import os
import resource
import subprocess

from local_pool import LocalPool, get_option, run_script

UNPRIVILEGED_ID = 65534


def main(is_control):
    role = get_option("--role", "server")
    if os.getuid() == 0:
        os.setgid(UNPRIVILEGED_ID)
        os.setuid(UNPRIVILEGED_ID)
    with LocalPool(server_iops=0, server_size="256M") as pool:
        uri = pool.create_attached_disk("data", "64M")
        nodes = {name: pid for name, pid in pool.get_process_ids().items() if name.startswith(role)}
        if not is_control:
            for process_id in nodes.values():
                resource.prlimit(process_id, resource.RLIMIT_NPROC, (1, 1))
        load = subprocess.run(
            [
                "timeout",
                "-s",
                "KILL",
                "20",
                "fio",
                "--thread",
                "--name=load",
                "--ioengine=nbd",
                f"--uri={uri}",
                "--rw=randrw",
                "--bs=1M",
                "--iodepth=16",
                "--time_based",
                "--runtime=5",
            ],
            capture_output=True,
            cwd=pool.root,
        )
        ended = sorted(set(nodes) - set(pool.get_process_ids()))
        for name in ended:
            print(name, pool.read_log(name).splitlines()[-2:])
        return (
            bool(ended),
            (
                f"expected all {len(nodes)} {role} nodes to keep running, got exits of {ended} (fio"
                f" status {load.returncode})"
            ),
        )


run_script(main)
