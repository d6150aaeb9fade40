#!/usr/bin/python3
"""A vhost-user guest's I/O never resumes if its agent restarts while the device is stopped (QEMU
7.2).

--state paused    The VM is paused during the restart, and then continues.
--state incoming  The VM is the destination of a live migration, which starts after the restart.
--control         leaves out the restart.
"""
import contextlib
import os
import time

from minimal_guest import VirtualMachine, build_guest_image
from reproduction import run_reproduction, wait_until

TIMEOUT_SECONDS = 20


def reproduce(pool, options):
    pool.control_nodes(
        "up", "--servers", 3, "--managers", 1, "--etcd", 1, "--server-size", "256M", check=True
    )
    directory = os.path.dirname(pool.directory)
    build_guest_image(directory)
    pool.run_command("disk", "create", "vm", "--size", "64M", check=True)
    with contextlib.ExitStack() as stack:
        export = pool.query_json("disk", "attach", "vm", "--host", "host-0")
        guest = source = VirtualMachine(stack, directory, "source", export["vhost_user_socket"])
        wait_until(lambda: source.count_rounds() >= 3, 30, "three rounds of writes")
        if options.state == "paused":
            source.execute_command("stop")
        else:
            export = pool.query_json("disk", "attach", "vm", "--host", "host-1", "--migrate")
            guest = VirtualMachine(
                stack,
                directory,
                "destination",
                export["vhost_user_socket"],
                "-incoming",
                "tcp:127.0.0.1:4444",
            )
        if not options.control:
            pool.control_nodes("stop", export["host"], check=True)
            pool.control_nodes("start", export["host"], check=True)
        time.sleep(4)
        if options.state == "paused":
            source.execute_command("cont")
        else:
            source.execute_command("migrate", uri="tcp:127.0.0.1:4444")
            wait_until(
                lambda: source.execute_command("query-migrate")["status"]
                in ("completed", "failed"),
                30,
                "the migration's end",
            )
            guest = (
                source if source.execute_command("query-migrate")["status"] == "failed" else guest
            )
        first_round, deadline = guest.count_rounds(), time.monotonic() + TIMEOUT_SECONDS
        while guest.count_rounds() < first_round + 3 and time.monotonic() < deadline:
            time.sleep(0.2)
        round_count = guest.count_rounds() - first_round
        state = "its monitor does not answer"
        with contextlib.suppress(TimeoutError):
            state = guest.execute_command("query-status")["status"]
        print(
            f"VM: {state}; health: {pool.query_json('status')['health']}; "
            f"flow: {pool.query_json('flow', 'list')[0]['status']}; "
            "clients:"
            f" {[row['client_count'] for row in pool.query_json('disk', 'show', 'vm')['exports']]}"
        )
    return (
        round_count < 3,
        f"expected at least 3 rounds of writes within {TIMEOUT_SECONDS} s, got {round_count}",
    )


run_reproduction(__doc__, reproduce, state=["paused", "incoming"])
