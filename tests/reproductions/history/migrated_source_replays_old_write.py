#!/usr/bin/python3
"""Acknowledged writes are lost if a vhost-user live migration completes while the source QEMU is
disconnected from its agent.

The guest's pending writes stay in the source QEMU's copy of the ring. The guest completes them on
the destination, and overwrites their sectors. Then the stopped source QEMU (state postmigrate)
reconnects. Its agent takes the ownership back from the running VM and executes the old writes
again.

--fault crash    The source's agent is killed before the migration, and starts after it.
--fault restart  The source's agent has restarted, and is up. The migration completes within QEMU's
reconnect=1 interval.
--control        The source's agent keeps running.
"""
import contextlib
import os
import struct
import time

from minimal_guest import REQUEST_BYTES, REQUEST_COUNT, VirtualMachine, build_guest_image
from reproduction import connect_nbd, run_reproduction, wait_until


def reproduce(pool, options):
    pool.control_nodes(
        "up", "--servers", 3, "--managers", 1, "--etcd", 1, "--server-size", "256M", check=True
    )
    directory = os.path.dirname(pool.directory)
    build_guest_image(directory)
    pool.run_command("disk", "create", "vm", "--size", "64M", check=True)
    with contextlib.ExitStack() as stack:
        export = pool.query_json("disk", "attach", "vm", "--host", "host-0")
        source = VirtualMachine(stack, directory, "source", export["vhost_user_socket"])
        wait_until(lambda: source.count_rounds() >= 3, 30, "three rounds on the source")
        export = pool.query_json("disk", "attach", "vm", "--host", "host-1", "--migrate")
        destination = VirtualMachine(
            stack,
            directory,
            "destination",
            export["vhost_user_socket"],
            "-incoming",
            "tcp:127.0.0.1:4444",
        )
        if not options.control:
            pool.control_nodes("kill" if options.fault == "crash" else "stop", "host-0", check=True)
            if options.fault == "restart":
                pool.control_nodes("start", "host-0", check=True)
        source.execute_command("migrate", uri="tcp:127.0.0.1:4444")
        wait_until(
            lambda: source.execute_command("query-migrate")["status"] in ("completed", "failed"),
            30,
            "the migration's end",
        )
        if source.execute_command("query-migrate")["status"] == "failed":
            return False, "expected no lost write, got a migration that failed safely"
        wait_until(lambda: destination.count_rounds() >= 2, 30, "two rounds on the destination")
        destination.serial.send(b"x")
        time.sleep(2)
        with open(destination.prefix + ".log", "rb") as file:
            last_round = struct.unpack("<I", file.read()[-4:])[0]
        reader = connect_nbd(export["nbd_uri"])

        def read_rounds():
            return [
                struct.unpack_from("<I", reader.pread(512, index * REQUEST_BYTES))[0]
                for index in range(REQUEST_COUNT)
            ]

        print(
            f"source: {source.execute_command('query-status')['status']} after round"
            f" {source.count_rounds()}; destination:"
            f" {destination.execute_command('query-status')['status']} after round {last_round};"
            f" the disk holds {set(read_rounds())}"
        )
        pool.control_nodes("start", "host-0")
        time.sleep(5)
        rounds = read_rounds()
    return (
        set(rounds) != {last_round},
        f"expected the acknowledged round {last_round} in all {REQUEST_COUNT} blocks, got {rounds}",
    )


run_reproduction(__doc__, reproduce, fault=["restart", "crash"])
