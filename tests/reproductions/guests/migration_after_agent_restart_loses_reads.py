#!/usr/bin/python3
"""A migration that ends just after a restart of the source's agent corrupts guest memory (B2, C6).

`dd` reads two blocks with O_DIRECT into one buffer, the second during the migration. QEMU discards
the dirty log when its connection closes, and the migration ends before it reconnects. On the
destination, `dd` then outputs pages of the first block in place of the second.
--control lets QEMU reconnect before the migration ends.
"""

import time

from guest_harness import MIB, kill_process, log_message, run_program, run_scenario, wait_until

BLOCK_BYTES = 48 * MIB


def count_wrong_bytes(guest, expected_character):
    """Takes the next block from the pipe of `dd`."""
    read_command = f"dd bs=64k count={BLOCK_BYTES >> 16} iflag=fullblock <&3 2>/dev/null"
    return int(guest.run_command(f"{read_command} | tr -d {expected_character} | wc -c"))


def run_test(environment, arguments):
    cluster = environment.start_cluster()
    cluster.run_command("disk", "create", "payments", "--size=1G")
    uri = cluster.attach_disk("host-0", protocol="nbd")
    for index, character in enumerate(b"ab"):
        command = f"write -P {character} {index * BLOCK_BYTES} {BLOCK_BYTES}"
        run_program("qemu-io", "-f", "raw", "-c", command, uri)
    source = environment.start_guest(cluster.attach_disk("host-0"))
    source.run_command("mkfifo /pipe; exec 3<>/pipe")
    source.run_command(
        f"dd if=/dev/vda of=/pipe bs={BLOCK_BYTES} count=2 iflag=direct 2>/dev/null & sleep 4"
    )
    destination = environment.start_guest(
        cluster.attach_disk("host-1", "--migrate"), "-incoming", "defer"
    )
    source.start_migration(destination, 32 * MIB)
    wait_until(
        lambda: source.execute_qmp("query-migrate").get("ram", {}).get("transferred", 0) > 80 * MIB,
        "most of the memory is sent",
    )
    source.execute_qmp("migrate-set-parameters", {"max-bandwidth": MIB // 8})
    assert count_wrong_bytes(source, "a") == 0
    time.sleep(4)
    cluster.restart_node("host-0", arguments.variant)
    time.sleep(4 if arguments.control else 0.1)
    assert source.execute_qmp("query-migrate")["status"] == "active"
    source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 4096 * MIB})
    source.wait_for_migration()
    log_message((source.directory / "qemu.log").read_text()[-400:])
    kill_process(source.process)
    byte_count = count_wrong_bytes(destination, "b")
    return byte_count > 0, f"expected 0 wrong bytes in a read of {BLOCK_BYTES}, got {byte_count}"


run_scenario(run_test, ["stop", "kill"])
