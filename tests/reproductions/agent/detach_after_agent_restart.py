#!/usr/bin/python3
"""`disk detach` without --force takes the disk from a running VM soon after an agent's restart.

qemu-io with reconnect-delay has a write pending and is in its reconnection backoff. The refusal
that should last for 20 s ends early. The socket then never returns, and the write waits for ever.

--trigger second-restart: the agent restarts once more.
--trigger tool: nbdinfo connects and disconnects.
--trigger lost-state: the agent has lost its state file.
--control: none of these; the detach is refused and the write completes.
"""

import subprocess
import threading
import time

from agent_pool import Cluster, run_main, wait_until


def add_arguments(parser):
    choices = ["second-restart", "tool", "lost-state"]
    parser.add_argument("--trigger", choices=choices, default="second-restart")


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        options = f"driver=nbd,server.type=unix,server.path={path},reconnect-delay=600"
        qemu = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        completions = []

        def collect_completions():
            for line in qemu.stdout:
                if "wrote" in line:
                    completions.append(line)

        try:
            threading.Thread(target=collect_completions, daemon=True).start()
            print("write 0 4k", file=qemu.stdin, flush=True)
            wait_until(lambda: completions, "the first write completes")
            time.sleep(2)
            cluster.control("stop", "host-0")
            print("write 0 4k", file=qemu.stdin, flush=True)
            # QEMU reconnects 0, 1, 3, 7 and 15 s after this write.
            time.sleep(8)
            trigger = None if arguments.control else arguments.trigger
            if trigger == "lost-state":
                cluster.control("wipe", "host-0")
            start_time = time.monotonic()
            cluster.control("start", "host-0")
            time.sleep(1)
            if trigger == "tool":
                command = ["nbdinfo", "--size", f"nbd+unix:///?socket={path}"]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=10)
            elif trigger == "second-restart":
                cluster.control("stop", "host-0")
                cluster.control("start", "host-0")
            result = cluster.run("disk", "detach", "vm", check=False)
            elapsed_seconds = time.monotonic() - start_time
            # A later attachment has another socket, so it does not help.
            cluster.attach_disk("vm", "host-0")
            time.sleep(10)
            is_write_complete = len(completions) == 2
        finally:
            qemu.kill()
            qemu.wait()
    assert elapsed_seconds < 20, f"the detach ended {elapsed_seconds:.1f} s after the restart"
    return (
        result.returncode == 0,
        (
            f"expected a refusal {elapsed_seconds:.1f} s after the restart; got exit status"
            f" {result.returncode} {result.stderr.strip()!r}, pending write complete:"
            f" {is_write_complete}"
        ),
    )


run_main(run_test, __doc__, add_arguments)
