#!/usr/bin/python3
"""The former host writes after `disk attach --force` has succeeded elsewhere (D10, B2).

host-0, server-0 and server-1 reach each other, and no other node. The forced attachment to host-1
succeeds, while those two servers keep acknowledging the writes of host-0 to their common groups.
After the partition has healed, host-1 reads such a write.

--control leaves server-1 connected.
"""

import pathlib
import subprocess
import time

import nbd

from reproduction import connect_nbd, run_reproduction, wait_for_reply, wait_until

STRIPE_BYTES = 64 << 10
STRIPE_COUNT = 128
LATE_DATA = b"1" * 512


def create_sector(index):
    return f"<stripe {index}>".encode().ljust(512, b".")


def find_common_stripe(pool, servers):
    devices = [pathlib.Path(pool.get_device_path(server)).read_bytes() for server in servers]
    return next(
        index
        for index in range(STRIPE_COUNT)
        if all(create_sector(index) in device for device in devices)
    )


def mark_connections(pool, rack, others):
    """Gives each later connection between the two sets the conntrack mark 1."""
    rules = "".join(
        f"meta skgid {pool.get_group_id(source)} tcp dport {port} ct mark set 1\n"
        for sources, targets in ((rack, others), (others, rack))
        for source in sources
        for target in targets
        for port in pool.list_ports(target)
    )
    chain = f"type filter hook output priority 0;\n{rules}"
    table = f"table inet rack {{\nchain out {{\n{chain}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def write_sector(handle, offset, data):
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    return wait_for_reply(handle, handle.aio_pwrite(buffer, offset), 10)


def reproduce(pool, options):
    shape = ["--servers", 5, "--hosts", 2, "--managers", 1, "--etcd", 1, "--server-size", "64M"]
    pool.control_nodes("up", *shape, check=True)
    pool.control_nodes("down", check=True)
    names = [node["name"] for node in pool.list_nodes()]
    rack = ["host-0", "server-0"] + ([] if options.control else ["server-1"])
    mark_connections(pool, rack, [name for name in names if name not in rack])
    for name in names:  # Each node restarts with its own group id.
        pool.start_node(name)
    pool.run_command("wait", "--timeout", 60, check=True)
    pool.run_command("disk", "create", "vm", "--size", STRIPE_BYTES * STRIPE_COUNT, check=True)
    former = connect_nbd(pool.query_json("disk", "attach", "vm", "--host", "host-0")["nbd_uri"])
    for index in range(STRIPE_COUNT):
        former.pwrite(create_sector(index), index * STRIPE_BYTES)
    offset = find_common_stripe(pool, ["server-0", "server-1"]) * STRIPE_BYTES
    other_offset = find_common_stripe(pool, ["server-2", "server-3"]) * STRIPE_BYTES

    subprocess.run(["nft", "add rule inet rack out ct mark 1 drop"], check=True)
    wait_until(
        lambda: (pool.query_json("status") or {}).get("servers_up") == 6 - len(rack),
        60,
        "the eviction of the rack's servers",
    )
    result = pool.run_command("disk", "attach", "vm", "--host", "host-1", "--force")
    if result.returncode != 0:
        return False, f"expected no write after a success, got: {result.stderr.strip()}"
    successor = connect_nbd(result.stdout.strip())
    print("write of host-1 to another group:", write_sector(successor, other_offset, b"2" * 512))
    time.sleep(5)
    outcome = write_sector(former, offset, LATE_DATA)
    subprocess.run(["nft", "flush chain inet rack out"], check=True)
    is_visible = successor.pread(512, offset) == LATE_DATA
    return outcome == "ok", (
        f"expected no acknowledged write of host-0 after the command, got {outcome}; "
        f"host-1 reads its data: {is_visible}"
    )


run_reproduction(__doc__, reproduce)
