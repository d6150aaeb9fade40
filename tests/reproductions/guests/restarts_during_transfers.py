#!/usr/bin/python3
"""A guest with four busy queues pauses and migrates while both agents restart repeatedly (C6).

Each request must complete, and the page cache must equal the disk.
--control leaves the restarts out.
"""

import hashlib
import os
import random
import time

import nbd
from guest_harness import MIB, kill_process, run_scenario

CACHED_OFFSET, CACHED_MIB = 64 * MIB, 12


def run_test(environment, arguments):
    cluster = environment.start_cluster()

    def restart_agent(host):
        if not arguments.control:
            cluster.restart_node(host, random.choice(["kill", "stop"]))
        time.sleep(random.choice([0, 0.02, 0.05, 0.5]))

    cluster.run_command("disk", "create", "payments", "--size=128M")
    contents = os.urandom(CACHED_MIB * MIB)
    writer = nbd.NBD()
    writer.connect_uri(cluster.attach_disk("host-0", protocol="nbd"))
    writer.pwrite(contents, CACHED_OFFSET)
    writer.shutdown()
    # The kernel would otherwise dirty each page that it allocates.
    options = dict(cpu_count=4, kernel_options="init_on_alloc=0")
    source = environment.start_guest(cluster.attach_disk("host-0"), **options)
    socket_path = cluster.attach_disk("host-1", "--migrate")
    destination = environment.start_guest(socket_path, "-incoming", "defer", **options)
    destination.execute_qmp("query-status")
    source.run_command("exec 3</dev/vda")
    source.start_load(cpu_count=4, depth=32, read_percent=50)
    for _ in range(30):
        is_paused = random.random() < 0.3
        if is_paused:
            source.execute_qmp("stop")
        restart_agent("host-0")
        if is_paused:
            source.execute_qmp("cont")
    source.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    source.start_migration(destination, 4 * MIB)
    first_index = CACHED_OFFSET // MIB
    for index in range(first_index, first_index + CACHED_MIB):
        source.run_command(f"dd if=/dev/vda of=/dev/null bs=1M count=1 skip={index}")
        restart_agent("host-1")
        restart_agent("host-0")
    source.execute_qmp(
        "migrate-set-parameters", {"max-bandwidth": 1 << 30, "downtime-limit": 10_000}
    )
    source.wait_for_migration()
    kill_process(source.process)
    output = destination.stop_load()
    command = f"dd if=/dev/vda bs=1M count={CACHED_MIB} skip={first_index} 2>/dev/null | md5sum"
    checksum = destination.run_command(command).split()[-2]
    expected = hashlib.md5(contents).hexdigest()
    return checksum != expected or output.count("errors=0") != 4, (
        f"expected checksum {expected} and no errors, got {checksum} and {output.split()}"
    )


run_scenario(run_test)
