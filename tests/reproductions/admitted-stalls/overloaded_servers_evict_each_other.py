#!/usr/bin/python3
"""B3: servers that start on an overloaded core keep evicting each other, and I/O stalls.

All four servers restart on one of this script's cores, where 50 busy loops then start. The other
nodes and the client use the remaining cores, so the script needs two. --control starts no loop.
"""

import contextlib
import os
import subprocess
import time

from agent_pool import Cluster, run_main
from namespace_cluster import LatencyProbe

SERVERS = [f"server-{index}" for index in range(4)]
LOOP_COUNT = 50
MEASUREMENT_SECONDS = 60
STALL_BOUND_SECONDS = 10


@contextlib.contextmanager
def run_busy_loops(core, loop_count):
    command = ["taskset", "-c", str(core), "setpriv", "--pdeathsig", "KILL"]
    command += ["sh", "-c", "while :; do :; done"]
    with contextlib.ExitStack() as stack:
        for _ in range(loop_count):
            # With autogroups, the scheduler divides a core among sessions.
            process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(process.kill)
        yield


def run_test(arguments):
    *other_cores, loaded_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    with Cluster(servers=len(SERVERS), hosts=1, coordinators=0) as cluster:
        cluster.run("disk", "create", "disk", "--size", "1M")
        path = cluster.attach_disk("disk", "host-0")
        for server in SERVERS:
            cluster.control("kill", server)
        os.sched_setaffinity(0, [loaded_core])
        for server in SERVERS:
            cluster.control("start", server)
        os.sched_setaffinity(0, other_cores)
        with run_busy_loops(loaded_core, 0 if arguments.control else LOOP_COUNT):
            probe = LatencyProbe(f"nbd+unix:///?socket={path}", interval=0.1)
            time.sleep(MEASUREMENT_SECONDS)
            stall, error = probe.get_longest_stall(), probe.error
            logs = [(cluster.directory / f"logs/{name}.log").read_text() for name in SERVERS]
    eviction_count = "".join(logs).count("this server is down")
    return stall > STALL_BOUND_SECONDS or error is not None, (
        f"expected a stall of at most {STALL_BOUND_SECONDS} s and no error, got {stall:.1f} s and"
        f" error {error}, with {eviction_count} evictions and {probe.completed_count} completions"
    )


run_main(run_test, __doc__)
