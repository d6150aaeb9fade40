#!/usr/bin/python3
"""A migration's source replays the write of a killed VM over newer, acknowledged data.

The source host loses its storage network with one write in flight, and its QEMU is killed. The VM
is started on the destination, which takes the disk, reads the block and overwrites it. When the
network returns, the source's agent, which has no client, takes the disk back and applies the old
write.
--control: the same, and the source has no write in flight.
"""

import subprocess
import time

from agent_pool import Cluster, NbdClient, run_main, wait_until


def count_clients(cluster, host):
    exports = cluster.run_json("disk", "show", "vm")["exports"]
    return next(entry["client_count"] for entry in exports if entry["host"] == host)


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        source_path = cluster.attach_disk("vm", "host-0")
        destination_path = cluster.attach_disk("vm", "host-1", "--migrate")
        qemu = subprocess.Popen(
            ["qemu-io", "-f", "raw", f"nbd+unix:///?socket={source_path}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            print(f"write -P {ord('o')} 0 4k", file=qemu.stdin, flush=True)
            assert "wrote" in qemu.stdout.readline()
            cluster.control("pause", "coordinator-0")
            cluster.control("cut-path", "host-0", "--path", "all", "--mode", "drop")
            if not arguments.control:
                print(f"write -P {ord('A')} 0 4k", file=qemu.stdin, flush=True)
            time.sleep(1)
        finally:
            qemu.kill()
            qemu.wait()
        wait_until(lambda: count_clients(cluster, "host-0") == 0, "the source has no client")
        destination = NbdClient(destination_path)
        first_value = chr(destination.read_data(0, 4096)[0])
        destination.write_data(0, b"B" * 4096)
        assert destination.read_data(0, 4096) == b"B" * 4096
        cluster.control("resume", "coordinator-0")
        cluster.control("restore-path", "host-0")
        time.sleep(10)
        last_value = chr(destination.read_data(0, 4096)[0])
    return (
        last_value != "B",
        (
            "expected the only client to read its acknowledged write B (it read"
            f" {first_value} before that); got {last_value} (A: the killed client's write)"
        ),
    )


run_main(run_test, __doc__)
