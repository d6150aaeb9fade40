#!/usr/bin/python3
"""One ENOMEM from io_uring_enter aborts a node.

strace injects the error into one call of the host agent. The kernel did not return it by itself.

--control injects EAGAIN.
"""

import subprocess
import time

from local_pool import LocalPool, SetupError, run_script


def main(is_control):
    with LocalPool() as pool:
        pool.create_attached_disk("vm", "4M")
        trace_path = pool.root / "trace"
        tracer = subprocess.Popen(
            [
                "strace",
                "-q",
                "-o",
                trace_path,
                "-p",
                str(pool.get_process_ids()["host-0"]),
                "-e",
                "trace=io_uring_enter",
                "-e",
                f"inject=io_uring_enter:error={'EAGAIN' if is_control else 'ENOMEM'}:when=3",
            ]
        )
        time.sleep(5)
        tracer.terminate()
        tracer.wait()
        if "INJECTED" not in trace_path.read_text():
            raise SetupError("strace injected no error")
        is_running = "host-0" in pool.get_process_ids()
        return (
            not is_running,
            (
                "expected a running agent, got"
                f" {'one' if is_running else pool.read_log('host-0').splitlines()[-1]}"
            ),
        )


run_script(main)
