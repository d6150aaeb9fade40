#!/usr/bin/python3
"""The switch of a live migration waits up to 2 s for each busy, limited disk in turn (C10).

A guest writes to eight such disks. --control gives it one.
"""

import time
from string import ascii_lowercase

from guest_harness import run_scenario

DISK_COUNT, LIMIT = 8, 50
# The changelog's bound, and 1 s for the rest of the switch.
MAX_DOWNTIME_SECONDS = 3


def list_disk_options(socket_paths):
    options = []
    for index, path in enumerate(socket_paths):
        options += ["-chardev", f"socket,id=data{index},path={path},reconnect=1"]
        options += ["-device", f"vhost-user-blk-pci,chardev=data{index},queue-size=256"]
    return options


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    disk_count = 1 if arguments.control else DISK_COUNT
    names = [f"vd{letter}" for letter in ascii_lowercase[:disk_count]]
    for name in names:
        cluster.run_command("disk", "create", name, "--size=64M", f"--limit={LIMIT}")
    paths = [cluster.attach_disk("host-0", name=name) for name in names]
    source = environment.start_guest(paths[0], *list_disk_options(paths[1:]))
    paths = [cluster.attach_disk("host-1", "--migrate", name=name) for name in names]
    destination = environment.start_guest(
        paths[0], *list_disk_options(paths[1:]), "-incoming", "defer"
    )
    for name in names:
        source.run_command(f"guest_io load /dev/{name} 0 1048576 16 2097152 8 0 >/load{name} &")
    time.sleep(8)
    source.start_migration(destination)
    source.wait_for_migration()
    seconds = source.execute_qmp("query-migrate")["downtime"] / 1000
    summary = f"expected a downtime of at most {MAX_DOWNTIME_SECONDS} s, got {seconds:.1f} s"
    return seconds > MAX_DOWNTIME_SECONDS, summary


run_scenario(run_test)
