#!/usr/bin/python3
"""After `server abandon --accept-data-loss`, an acknowledged write-zeroes has no effect, and block
status reports data as a hole (B1, C3, S1).

The agent caches a trimmed range as a hole. The abandonment brings back its older contents, and the
cache stays. The documented restore from a backup then skips the backup's zeros.

--control restarts the agent after the abandonment, which drops the cache.
"""

import subprocess

from agent_pool import TRIM, Cluster, connect_with_retries, run_main, wait_until

MIB = 1 << 20
DISK_BYTES = 32 * MIB
SERVER_COUNT = 5


def list_members(cluster):
    servers = cluster.run_json("server", "list")
    return [server["name"] for server in servers if server["group_count"] > 0]


def run_test(arguments):
    with Cluster(
        "--set=pool.group_count=1", servers=SERVER_COUNT, hosts=1, server_size="256M"
    ) as cluster:
        cluster.run("disk", "create", "data", f"--size={DISK_BYTES}")
        path = cluster.attach_disk("data", "host-0")
        client = connect_with_retries(path)
        client.write_data(0, b"x" * DISK_BYTES)
        # With this data and slow devices, the substitute's copy stays incomplete.
        cluster.run("disk", "create", "filler", f"--size={DISK_BYTES}")
        connect_with_retries(cluster.attach_disk("filler", "host-0")).write_data(
            0, b"f" * DISK_BYTES
        )
        servers = [f"server-{index}" for index in range(SERVER_COUNT)]
        cluster.control("slow", *servers, "--speed=0.03")
        first, second = list_members(cluster)
        cluster.control("stop", first)
        assert client.execute_request(TRIM, 0, DISK_BYTES)[0] == 0
        [substitute] = wait_until(lambda: set(list_members(cluster)) - {first, second}, "failover")
        cluster.control("wipe", second, substitute)
        cluster.control("start", first)
        cluster.control("slow", *servers, "--speed=1")

        for name in (second, substitute):
            command = ["server", "abandon", name, "--accept-data-loss"]
            wait_until(lambda: cluster.run(*command, check=False).returncode == 0, command, 20)
        if arguments.control:
            cluster.control("stop", "host-0")
            cluster.control("start", "host-0")
        cluster.run("wait", "--timeout=40")
        client = connect_with_retries(path)
        if b"x" not in client.read_data(0, DISK_BYTES):
            raise RuntimeError("the abandonment has brought back no data")
        uri = f"nbd+unix:///?socket={path}"
        print(subprocess.check_output(["nbdinfo", "--map", uri], text=True), end="")
        backup = cluster.root / "backup.raw"
        with backup.open("wb") as file:
            file.write(b"b" * MIB)
            file.truncate(DISK_BYTES)
        subprocess.run(["qemu-img", "convert", "-n", "-O", "raw", backup, uri], check=True)
        stale_bytes = client.read_data(0, DISK_BYTES).count(b"x")
        return (
            stale_bytes > 0,
            f"expected the restored backup's contents, got {stale_bytes} bytes of old data",
        )


run_main(run_test, __doc__)
