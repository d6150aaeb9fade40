#!/usr/bin/python3
"""A suspended read-only tool stops all I/O of the VM on a limited disk, for as long as it lasts.

nbdcopy reads the disk beside a VM that writes 4 KiB ten times a second, with up to 16 in flight,
and is suspended (Ctrl-Z). The limiter charges the tool's unread replies again and again, so nothing
is left for the VM.
--control kills the tool instead.
"""

import contextlib
import signal
import subprocess
import threading
import time

from agent_pool import WRITE, Cluster, NbdClient, run_main

MAX_STALL_SECONDS = 10


def add_arguments(parser):
    parser.add_argument("--limit", type=int, default=250)
    parser.add_argument("--depth", type=int, default=16, help="the VM's requests in flight")
    parser.add_argument("--seconds", type=int, default=45, help="observation time")
    parser.add_argument("--tool", choices=["nbdcopy", "qemu-img"], default="nbdcopy")


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        client = NbdClient(path, timeout=280)
        for index in range(64):
            client.write_data(index << 20, b"d" * (1 << 20))
        cluster.run("disk", "set-policy", "vm", "--limit", arguments.limit, "--reservation", 100)
        completion_times = []
        free_slots = threading.Semaphore(arguments.depth)

        def send_writes():
            with contextlib.suppress(OSError):
                for _ in range(3000):
                    free_slots.acquire()
                    client.send_request(WRITE, 0, 4096, b"w" * 4096)
                    time.sleep(0.1)

        def receive_replies():
            with contextlib.suppress(OSError):
                while client.receive_reply()[1] == 0:
                    completion_times.append(time.monotonic())
                    free_slots.release()

        for target in (send_writes, receive_replies):
            threading.Thread(target=target, daemon=True).start()
        time.sleep(1)
        uri = f"nbd+unix:///?socket={path}"
        command = ["nbdcopy", uri, "null:"]
        if arguments.tool == "qemu-img":
            command = ["qemu-img", "convert", "-f", "raw", uri, cluster.root / "copy.img"]
        tool = subprocess.Popen(command)
        try:
            time.sleep(8)
            assert tool.poll() is None, "the tool ended before the trigger"
            tool.send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
            start_time = time.monotonic()
            time.sleep(arguments.seconds)
            times = [start_time, *(t for t in completion_times if t > start_time), time.monotonic()]
            print(cluster.run("flow", "list").stdout, end="")
        finally:
            tool.kill()
            tool.wait()
    stall_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    return (
        stall_seconds > 2 * MAX_STALL_SECONDS,
        (
            f"expected a stall of at most {MAX_STALL_SECONDS} s; got {stall_seconds:.1f} s, and"
            f" {len(times) - 2} writes of 4 KiB in {arguments.seconds} s at a limit of"
            f" {arguments.limit}"
        ),
    )


run_main(run_test, __doc__, add_arguments)
