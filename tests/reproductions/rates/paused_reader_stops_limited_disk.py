#!/usr/bin/python3
"""A paused read-only tool stops all I/O of a limited disk's VM for as long as it is paused.

A disk has a limit of 300 IOPS and a reservation of 100. Its VM has one request in flight. `qemu-img
convert` copies the disk over a second connection and gets SIGSTOP. The limiter charges its unread
replies again every 500 ms, and the VM's request waits behind the tool's remaining ones.
--control ends the tool with SIGKILL instead.
"""

import signal
import subprocess
import time

from rate_harness import MIB, WRITE, Cluster, NbdClient, find_longest_gap, run_main, start_thread

DISK_MIB = 96
SECONDS = 60


def run_test(arguments):
    with Cluster() as cluster:
        path = cluster.add_disk("vm", "host-0", size=f"{DISK_MIB}M")
        client = NbdClient(path, depth=1)
        for index in range(DISK_MIB):
            client.submit_request(WRITE, MIB, index * MIB)
        client.wait_for_replies()
        cluster.run("disk", "set-policy", "vm", "--limit", 300, "--reservation", 100)
        source = f"nbd+unix:///?socket={path}"
        tool = subprocess.Popen(["qemu-img", "convert", "-f", "raw", source, cluster.root / "copy"])
        try:
            time.sleep(10)
            if tool.poll() is not None:
                raise RuntimeError(f"qemu-img exited early with status {tool.returncode}")
            tool.send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
            # The tool's requests cost at most 7 s of the limit.
            time.sleep(10)
            start_time = time.monotonic()
            start_thread(client.run_closed_loop, SECONDS + 5)
            time.sleep(SECONDS)
            gap = find_longest_gap(client, start_time, time.monotonic())
            flow = cluster.get_flow("vm")
            print("flow:", {key: flow[key] for key in ("status", "reason", "iops", "wait_seconds")})
            print("stalled_flows:", cluster.run_json("status")["stalled_flows"])
        finally:
            tool.kill()
            tool.wait()
    return gap > 10, f"expected no stall of the VM over 10 s, got {gap:.1f} s in {SECONDS} s"


run_main(run_test, __doc__)
