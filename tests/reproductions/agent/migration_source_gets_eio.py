#!/usr/bin/python3
"""The VM on the source of a live migration gets EIO if its agent misses the order to stand by.

The destination reads one sector, as QEMU does when it starts with -incoming, while the source's
agent is not connected to the manager. The ownership moves. The source's agent then learns of the
move from the servers first, takes it for a forced attachment, and fails the VM's requests.

--fault pause: the source's agent is paused for 5 s.
--fault restart-without-manager: it is down for 4 s, and the manager for the next 5 s.
--fault manager: only the manager restarts; the bug shows if the destination reconnects first.
--control: the same fault without the read on the destination.
"""

import subprocess
import threading
import time

from agent_pool import READ, Cluster, NbdClient, run_main, wait_until


def add_arguments(parser):
    choices = ["pause", "restart-without-manager", "manager"]
    parser.add_argument("--fault", choices=choices, default="pause")


def start_fault(cluster, fault):
    node = "manager-0" if fault == "manager" else "host-0"
    cluster.control("pause" if fault == "pause" else "kill", node)
    time.sleep(4 if fault == "pause" else 0.5)


def end_fault(cluster, fault):
    if fault == "pause":
        time.sleep(1)
        cluster.control("resume", "host-0")
        return
    if fault == "restart-without-manager":
        time.sleep(3.5)
        cluster.control("kill", "manager-0")
        cluster.control("start", "host-0")
        time.sleep(5)
    cluster.control("start", "manager-0")


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        source_path = cluster.attach_disk("vm", "host-0")
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"))
        options = f"driver=nbd,server.type=unix,server.path={source_path},reconnect-delay=600"
        qemu = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        successes, failures = [], []

        def run_writer():
            try:
                for _ in range(20000):
                    print("write -P 7 1M 4k", file=qemu.stdin, flush=True)
                    while line := qemu.stdout.readline():
                        if "failed" in line or "ops/sec" in line:
                            (failures if "failed" in line else successes).append(line.strip())
                            break
                    time.sleep(0.01)
            except (OSError, ValueError):
                pass

        try:
            threading.Thread(target=run_writer, daemon=True).start()
            for round_count in range(1, 31 if arguments.fault == "manager" else 5):
                wait_until(lambda: successes, "the writer runs")
                start_fault(cluster, arguments.fault)
                if not arguments.control:
                    destination.send_request(READ, 0, 512)
                end_fault(cluster, arguments.fault)
                if not arguments.control:
                    destination.receive_reply()
                successes.clear()
                wait_until(lambda: len(successes) > 50, "the writer continues")
                if failures:
                    break
        finally:
            qemu.kill()
            qemu.wait()
    return (
        bool(failures),
        (
            f"expected no failed write in qemu-io with reconnect-delay=600; got {len(failures)} in "
            f"{round_count} round(s) {failures[:1]}"
        ),
    )


run_main(run_test, __doc__, add_arguments)
