#!/usr/bin/python3
"""Small unread replies take more than the agent's documented request memory.

Four disks have four connections each, which send 1 KiB reads across stripe ends and read no reply.
The bound is 256 MiB plus 40 MiB per disk. --control uses reads of 64 KiB.
"""

import struct
import time
from pathlib import Path

from agent_pool import READ, Cluster, NbdClient, run_main

DISK_COUNT = 4
CONNECTION_COUNT = 4


def add_arguments(parser):
    parser.add_argument("--read-bytes", type=int, default=1024)


def read_resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 >> 20


def run_test(arguments):
    length = 65536 if arguments.control else arguments.read_bytes
    batch = b"".join(
        struct.pack(">IHHQQI", 0x25609513, 0, READ, index, (index % 255 + 1) * 65536 - 512, length)
        for index in range(2000)
    )
    with Cluster(server_iops=0) as cluster:
        unsent_bytes = {}
        for index in range(DISK_COUNT):
            cluster.run("disk", "create", f"disk-{index}", "--size", "1G")
            path = cluster.attach_disk(f"disk-{index}", "host-0")
            NbdClient(path).write_data(0, b"d" * (17 << 20))
            for _ in range(CONNECTION_COUNT):
                connection = NbdClient(path).socket
                connection.setblocking(False)
                unsent_bytes[connection] = batch
        pid = cluster.list_nodes()["host-0"]["pid"]
        initial_mib = peak_mib = read_resident_mib(pid)
        start_time = progress_time = time.monotonic()
        while time.monotonic() < min(start_time + 90, progress_time + 4):
            for connection, data in unsent_bytes.items():
                try:
                    unsent_bytes[connection] = data[connection.send(data) :] or batch
                    progress_time = time.monotonic()
                except OSError:
                    pass
            peak_mib = max(peak_mib, read_resident_mib(pid))
            time.sleep(0.02)
    bound_mib = 256 + 40 * DISK_COUNT
    growth_mib = peak_mib - initial_mib
    return (
        growth_mib > 1.1 * bound_mib,
        f"expected the agent to grow by at most {bound_mib} MiB; got {growth_mib} MiB",
    )


run_main(run_test, __doc__, add_arguments)
