#!/usr/bin/python3
"""The stopped source of a completed live migration reverts writes that the destination
acknowledged.

The source's agent is down at the switch. The destination runs the requests that were in the ring,
and the guest continues without an error. When the source's agent returns, the stopped source QEMU
restarts its copy of the ring. That agent takes the disk back and repeats the old writes (B1, B2,
C6, C12).
--control ends the source QEMU before its agent returns.
"""

import re
import time

from guest_harness import log_message, run_scenario

BLOCK_COUNT = 250
BLOCKS = f"/dev/vda 0 4096 {BLOCK_COUNT} 8192 {BLOCK_COUNT}"


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    source = environment.start_guest(cluster.attach_disk("host-0"))
    new_socket = cluster.attach_disk("host-1", "--migrate")
    destination = environment.start_guest(new_socket, "-incoming", "defer")
    source.run_command(f"guest_io load /dev/vda 0 4096 {BLOCK_COUNT} 8192 1 0 >/load0 &")
    time.sleep(2)
    source.start_migration(destination, bytes_per_second=1 << 20)
    time.sleep(1)
    cluster.control_nodes("kill", "host-0")
    source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 1 << 30})
    source.wait_for_migration()
    log_message(f"migrated; source status: {source.execute_qmp('query-status')['status']}")
    log_message(f"load: {destination.stop_load()}")
    log_message(f"final writes: {destination.run_command(f'guest_io write {BLOCKS} 0xf1a1')}")
    log_message(f"first check: {destination.run_command(f'guest_io check {BLOCKS} 0xf1a1')}")
    if arguments.control:
        source.process.terminate()
        source.process.wait()
    cluster.control_nodes("start", "host-0")
    time.sleep(12)
    source.process.terminate()
    source.process.wait()
    cluster.run_command("disk", "detach", "payments", "--host=host-0", check=False)
    output = destination.run_command(f"guest_io check {BLOCKS} 0xf1a1", check=False)
    log_message(f"second check: {output}")
    error_count = int(re.search(r"errors=(\d+)", output)[1])
    return (
        error_count > 0,
        (
            f"expected the last acknowledged write in all {BLOCK_COUNT} blocks, "
            f"got {error_count} blocks with other data"
        ),
    )


run_scenario(run_test)
