#!/usr/bin/python3
"""After a second restart of the source's agent, a guest has no I/O until its migration ends (C6).

The second agent marks the whole dirty log, also the bits of addresses without memory. QEMU never
clears those. A DIMM above 4 GiB gives this small guest the address hole of a large one.
--control restarts the agent once.
"""

import time

from guest_harness import MEMORY_BYTES, MIB, log_message, run_scenario

READ_COMMAND = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct"
TIMEOUT_SECONDS = 40
DIMM_OPTIONS = [
    "-m", f"{MEMORY_BYTES}B,slots=1,maxmem=1G",
    "-object", "memory-backend-memfd,id=high,size=128M,share=on",
    "-device", "pc-dimm,memdev=high",
]  # fmt: skip


def count_passes(guest):
    return guest.execute_qmp("query-migrate")["ram"]["dirty-sync-count"]


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=8M")
    source = environment.start_guest(cluster.attach_disk("host-0"), *DIMM_OPTIONS)
    socket_path = cluster.attach_disk("host-1", "--migrate")
    destination = environment.start_guest(socket_path, *DIMM_OPTIONS, "-incoming", "defer")
    # The loop keeps the migration from converging.
    source.run_command(
        "while dd if=/dev/urandom of=/busy bs=1M count=16 conv=notrunc 2>/dev/null; do :; done &"
    )
    source.execute_qmp("migrate-set-parameters", {"downtime-limit": 1})
    source.start_migration(destination, 8 * MIB)
    for _ in range(1 if arguments.control else 2):
        time.sleep(2)
        source.run_command(READ_COMMAND)
        cluster.restart_node("host-0", "stop")
    start_time, first_pass = time.monotonic(), count_passes(source)
    try:
        source.run_command(READ_COMMAND, TIMEOUT_SECONDS)
    except TimeoutError:
        log_message("the read has not completed")
    seconds = time.monotonic() - start_time
    assert source.execute_qmp("query-migrate")["status"] == "active"
    pass_count = count_passes(source) - first_pass
    return (
        seconds >= TIMEOUT_SECONDS and pass_count > 2,
        f"expected a read after one pass, waited {seconds:.0f} s and {pass_count} passes",
    )


run_scenario(run_test)
