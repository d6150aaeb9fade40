#!/usr/bin/python3
"""A limited disk never completes a request again after one slow handover in a live migration.

The source has a paced writer. The destination sends a single 512 B read, as QEMU does when it
starts with -incoming. If the source does not release the disk within 3 s, the next owner waits over
3 s for its limiter, is ordered to stand by meanwhile, and misses the release timeout too. The two
hosts then fence each other for ever, long after the fault has ended.

--fault pause: the source's agent is paused for 4 s.
--fault manager: the manager restarts, up to 20 times; it shows if the destination reconnects first.
--fault none: no fault; the source has one 1 MiB write in flight on a disk with a limit of 30.
--control: the same migration and read without the fault or the large write.
"""

import threading
import time

from agent_pool import READ, WRITE, Cluster, NbdClient, run_main

MAX_STALL_SECONDS = 10


def add_arguments(parser):
    parser.add_argument("--fault", choices=["pause", "manager", "none"], default="pause")
    parser.add_argument("--limit", type=int, help="default: 500, or 30 with --fault none")
    parser.add_argument("--large-write-bytes", type=int, default=1 << 20)
    parser.add_argument("--seconds", type=int, default=45, help="observation time")


def run_test(arguments):
    limit = arguments.limit or (30 if arguments.fault == "none" else 500)
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G", "--limit", limit)
        source = NbdClient(cluster.attach_disk("vm", "host-0"), timeout=280)
        destination = NbdClient(cluster.attach_disk("vm", "host-1", "--migrate"), timeout=280)
        write_times, read_times, large_write_lengths = [], [], []
        stop_event = threading.Event()

        def run_writer():
            try:
                while not stop_event.wait(0.1):
                    length = large_write_lengths.pop() if large_write_lengths else 4096
                    if source.execute_request(WRITE, 1 << 20, length, b"w" * length)[0] == 0:
                        write_times.append(time.monotonic())
            except OSError:
                pass

        def read_first_sector():
            try:
                destination.execute_request(READ, 0, 512)
                read_times.append(time.monotonic())
            except OSError:
                pass

        threading.Thread(target=run_writer, daemon=True).start()
        time.sleep(2)
        assert write_times, "the writer completed no request before the trigger"
        fault = None if arguments.control else arguments.fault
        for _ in range(20 if fault == "manager" else 1):
            if fault == "pause":
                cluster.control("pause", "host-0")
            elif fault == "manager":
                cluster.control("kill", "manager-0")
            elif fault == "none":
                large_write_lengths.append(arguments.large_write_bytes)
                time.sleep(0.3)
            read_times.clear()
            reader = threading.Thread(target=read_first_sector, daemon=True)
            reader.start()
            if fault == "pause":
                time.sleep(4)
                cluster.control("resume", "host-0")
            elif fault == "manager":
                cluster.control("start", "manager-0")
                reader.join(15)
                if not read_times:
                    break
                time.sleep(1)
        time.sleep(arguments.seconds)
        times = write_times + [time.monotonic()]
        is_read_complete = bool(read_times)
        stop_event.set()
        stall_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
        attach_epoch = cluster.run_json("disk", "show", "vm")["attach_epoch"]
        health = cluster.run_json("status")["health"]
    # The last gap is open, so it excludes the fault and the cost of the large write.
    has_bug = times[-1] - times[-2] > 2 * MAX_STALL_SECONDS or not is_read_complete
    return (
        has_bug,
        (
            "expected both hosts to complete requests again at attach epoch 3; got a writer stall"
            f" of {stall_seconds:.1f} s, destination read complete: {is_read_complete}, attach"
            f" epoch {attach_epoch}, health {health}"
        ),
    )


run_main(run_test, __doc__, add_arguments)
