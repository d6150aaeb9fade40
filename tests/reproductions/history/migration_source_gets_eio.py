#!/usr/bin/python3
"""The running VM gets EIO during a live migration if its host is silent while the destination's
QEMU starts.

QEMU reads sector 0 when it starts, also with -incoming. That read moves the ownership to the
destination without the source's answer. The source's agent takes the servers' refusal for a forced
attachment and fails requests, although it is the standby host, whose requests must wait for the
ownership.

--fault outage     the source's network is down for about 6 s
--fault partition  the source's agent reaches every server, but no manager
--fault restart    the source's agent crashes, and restarts while the manager is down
"""
import contextlib
import os
import subprocess
import time

from fault_injector import FaultInjector
from reproduction import connect_nbd, run_reproduction, wait_for_reply, wait_until


def reproduce(pool, options):
    pool.control_nodes(
        "up", "--servers", 3, "--managers", 1, "--etcd", 1, "--server-size", "256M", check=True
    )
    pool.control_nodes("stop", "host-0", check=True)
    pool.start_node("host-0")
    pool.run_command("disk", "create", "vm", "--size", "64M", check=True)
    source_uri = pool.run_command(
        "disk", "attach", "vm", "--host", "host-0", check=True
    ).stdout.strip()
    source, injector = connect_nbd(source_uri), FaultInjector(pool, 0, [], 0)
    source.pwrite(b"a" * 4096, 0)
    destination_uri = pool.run_command(
        "disk", "attach", "vm", "--host", "host-1", "--migrate", check=True
    ).stdout.strip()
    with contextlib.ExitStack() as processes:
        with contextlib.ExitStack() as fault:
            if not options.control:
                targets = (
                    ["manager-0"]
                    if options.fault == "partition"
                    else sum(injector.nodes.values(), [])
                )
                fault.enter_context(
                    injector.disable_nodes("kill", ["host-0"])
                    if options.fault == "restart"
                    else injector.filter_packets(
                        "partition", [], [("host-0", node) for node in targets], direction="both"
                    )
                )
            start = time.monotonic()
            qemu = processes.enter_context(
                subprocess.Popen(
                    [
                        "qemu-system-x86_64",
                        "-nodefaults",
                        "-display",
                        "none",
                        "-m",
                        "64",
                        "-incoming",
                        "defer",
                        "-qmp",
                        "stdio",
                        "-drive",
                        f"file={destination_uri},format=raw,if=none,id=disk0",
                        "-device",
                        "virtio-blk-pci,drive=disk0",
                    ],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    bufsize=0,
                )
            )
            processes.callback(qemu.kill)
            qemu.stdin.write(b'{"execute": "qmp_capabilities"}')
            os.set_blocking(qemu.stdout.fileno(), False)
            wait_until(
                lambda: b"return" in (qemu.stdout.read(4096) or b""),
                30,
                "the start of the destination's QEMU",
            )
            print(
                f"QEMU started after {time.monotonic() - start:.1f} s; the owner is"
                f" {pool.query_json('disk', 'show', 'vm')['host']}"
            )
            if options.fault == "restart" and not options.control:
                fault.enter_context(injector.disable_nodes("kill", ["manager-0"]))
                pool.start_node("host-0")
                source = connect_nbd(source_uri)
            cookie = source.aio_pwrite(b"b" * 4096, 0)
            result = wait_for_reply(source, cookie, 1)
        if result == "timeout":
            result = wait_for_reply(source, cookie, 40)
    return result != "ok", f"expected the running VM's write to wait and succeed, got {result}"


run_reproduction(__doc__, reproduce, fault=["partition", "outage", "restart"])
