#!/usr/bin/python3
"""In a live migration, a host that delays its session loses the disk before it serves a request.

The disk has no limit, the source has a writer, and the destination reads one sector. The
destination waits for the calendar clock to reach a session counter. The source asks for the disk
again after 200 ms, which cancels that wait. Each such round also stalls the writer for 2.4 s.

--fault clock: the destination's agent restarts with a clock that is 1 h ahead and is then
corrected.
--fault state-file: the destination cannot save its state file.
--control: the same restart and reads without the fault.
"""

import threading
import time

from agent_pool import Cluster, NbdClient, connect_with_retries, run_main
from fake_clock import FAKETIME_PRELOAD

MAX_STALL_SECONDS = 10
READ_TIMEOUT_SECONDS = 45
MAX_READ_COUNT = 8


def add_arguments(parser):
    parser.add_argument("--fault", choices=["clock", "state-file"], default="clock")


def restart_with_clock_offset(cluster, host, offset_file):
    cluster.control("stop", host)
    environment = cluster.environment
    cluster.environment = environment | {
        "LD_PRELOAD": FAKETIME_PRELOAD,
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    cluster.control("start", host)
    cluster.environment = environment


def run_test(arguments):
    fault = None if arguments.control else arguments.fault
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        source = NbdClient(cluster.attach_disk("vm", "host-0"))
        destination_path = cluster.attach_disk("vm", "host-1", "--migrate")
        if arguments.fault == "clock":
            offset_file = cluster.root / "clock-offset"
            offset_file.write_text("+1h\n" if fault else "+0h\n")
            restart_with_clock_offset(cluster, "host-1", offset_file)
            time.sleep(2)
            with offset_file.open("r+") as file:
                file.write("+0h\n")
        time.sleep(4)
        if fault == "state-file":
            state_files = (cluster.directory / "state" / "host-1").iterdir()
            (state_file,) = [file for file in state_files if b"host-1" in file.read_bytes()]
            # Each save now fails, as on a full or read-only file system.
            state_file.with_name(state_file.name + ".new").mkdir()
        write_times = []

        def run_writer():
            try:
                for _ in range(30000):
                    source.write_data(1 << 20, b"w" * 4096)
                    write_times.append(time.monotonic())
                    time.sleep(0.01)
            except OSError:
                pass

        threading.Thread(target=run_writer, daemon=True).start()
        destination = connect_with_retries(destination_path, timeout=READ_TIMEOUT_SECONDS)
        outcome = "completed"
        for index in range(MAX_READ_COUNT):
            time.sleep(3 + index / MAX_READ_COUNT)
            start_time = time.monotonic()
            try:
                destination.read_data(0, 512)
            except TimeoutError:
                outcome = "was still pending"
            read_seconds = time.monotonic() - start_time
            if read_seconds > MAX_STALL_SECONDS:
                break
        write_count = sum(write_time > start_time for write_time in write_times)
        attach_epoch = cluster.run_json("disk", "show", "vm")["attach_epoch"]
    return (
        read_seconds > MAX_STALL_SECONDS,
        (
            f"expected a read within {MAX_STALL_SECONDS} s; it {outcome} after"
            f" {read_seconds:.1f} s, while the source's writer got {write_count} writes; attach"
            f" epoch {attach_epoch}"
        ),
    )


run_main(run_test, __doc__, add_arguments)
