#!/usr/bin/python3
"""A reader's block status delays another connection's 4 KiB
write-zeroes by its whole cost (L6, D11).

--control sends a plain write of 4 KiB instead of the write-zeroes.
"""

import subprocess
import time

from agent_pool import WRITE, WRITE_ZEROES, Cluster, NbdClient, run_main

LIMIT = 30


def run_test(arguments):
    with Cluster(hosts=1, server_size="128M") as cluster:
        cluster.run("disk", "create", "data", "--size=2G", f"--limit={LIMIT}")
        path = cluster.attach_disk("data", "host-0")
        client = NbdClient(path)
        client.write_data(0, b"x" * 4096)
        command = ["nbdinfo", "--map", f"nbd+unix:///?socket={path}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
            time.sleep(1)
            start_time = time.monotonic()
            request = (
                (WRITE, 0, 4096, bytes(4096)) if arguments.control else (WRITE_ZEROES, 0, 4096)
            )
            assert client.execute_request(*request)[0] == 0
            seconds = time.monotonic() - start_time
            reader.kill()
        return (
            seconds * LIMIT > 64,
            f"expected a delay of at most 32 units, got {seconds * LIMIT:.0f} ({seconds:.1f} s)",
        )


run_main(run_test, __doc__)
