#!/usr/bin/python3
"""A host writes after `disk detach --force` has succeeded, if its rack is cut off (MOVE-24; X4).

host-0, server-0 and server-1 reach each other, and no other node. The other three servers evict
those two. The command asks only the servers that are up, so it succeeds, while the two evicted
servers keep acknowledging the writes to their common groups.

--variant staggered cuts server-1 off 0.6 s later, so that it is evicted after server-0.
--control leaves server-1 connected.
"""
import pathlib
import subprocess
import time

import nbd

from reproduction import connect_nbd, run_reproduction, wait_for_reply, wait_until

STRIPE_BYTES = 64 << 10
STRIPE_COUNT = 128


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
    """Gives each later connection between the two sets a conntrack mark: 2 for server-1, else 1.

    A filter on the sender's group would pass replies, and the packets of a closed socket."""
    rules = "".join(
        f"meta skgid {pool.get_group_id(source)} tcp dport {port} "
        f"ct mark set {2 if 'server-1' in (source, target) and 'server-1' in rack else 1}\n"
        for sources, targets in ((rack, others), (others, rack))
        for source in sources
        for target in targets
        for port in pool.list_ports(target)
    )
    chain = f"type filter hook output priority 0;\n{rules}"
    table = f"table inet rack {{\nchain out {{\n{chain}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def reproduce(pool, options):
    shape = ["--servers", 5, "--hosts", 1, "--managers", 1, "--etcd", 1, "--server-size", "64M"]
    pool.control_nodes("up", *shape, check=True)
    pool.control_nodes("down", check=True)
    names = [node["name"] for node in pool.list_nodes()]
    rack = ["host-0", "server-0"] + ([] if options.control else ["server-1"])
    mark_connections(pool, rack, [name for name in names if name not in rack])
    for name in names:  # Each node restarts with its own group id.
        pool.start_node(name)
    pool.run_command("wait", "--timeout", 60, check=True)
    pool.run_command("disk", "create", "vm", "--size", STRIPE_BYTES * STRIPE_COUNT, check=True)
    handle = connect_nbd(pool.query_json("disk", "attach", "vm", "--host", "host-0")["nbd_uri"])
    for index in range(STRIPE_COUNT):
        handle.pwrite(create_sector(index), index * STRIPE_BYTES)
    offset = find_common_stripe(pool, ["server-0", "server-1"]) * STRIPE_BYTES

    if options.variant == "staggered":
        subprocess.run(["nft", "add rule inet rack out ct mark 1 drop"], check=True)
        time.sleep(0.6)
    subprocess.run(["nft", "add rule inet rack out ct mark != 0 drop"], check=True)
    wait_until(
        lambda: (pool.query_json("status") or {}).get("servers_up") == 6 - len(rack),
        60,
        "the eviction of the rack's servers",
    )
    result = pool.run_command("disk", "detach", "vm", "--force")
    if result.returncode != 0:
        return False, f"expected no write after a success, got: {result.stderr.strip()}"
    time.sleep(5)
    data = nbd.Buffer.from_bytearray(bytearray(b"1" * 512))
    outcome = wait_for_reply(handle, handle.aio_pwrite(data, offset), 10)
    return outcome == "ok", f"expected no acknowledged write after the command, got {outcome}"


run_reproduction(__doc__, reproduce, variant=["simultaneous", "staggered"])
