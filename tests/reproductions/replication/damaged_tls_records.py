#!/usr/bin/python3
"""A node must close a connection with a damaged TLS record, and use none of its data (X1, X13).

In a private network namespace, a proxy relays the host's connections to the servers and the
coordinator. It flips a bit of one record per connection, or truncates, drops, repeats or reorders
it. A client verifies its reads meanwhile. Needs root and nftables.

--released host|server runs those nodes with 0.2.1.
--control damages no record, and expects that no connection closes.
"""

import asyncio
import collections
import contextlib
import os
import random
import socket
import struct
import subprocess
import tempfile
import threading
import time

import nbd
from history_pool import LocalPool, enter_network_namespace
from local_pool import connect_nbd, get_option, run_script

PROXY_PORT, SO_ORIGINAL_DST, HEADER_BYTES = 4000, 80, 5
CLOSE_TIMEOUT_SECONDS, LOAD_SECONDS = 3, 40
DAMAGES = ["flip_header", "flip_payload", "flip_tag", "truncate", "drop", "repeat", "reorder"]
REGION_BYTES, REGION_COUNT = 96 << 10, 16


def damage_records(damage: str, first: bytes, second: bytes) -> bytes:
    if damage.startswith("flip"):
        # A greater length would only make the receiver wait for further bytes.
        offsets = dict(flip_header=range(3), flip_payload=range(HEADER_BYTES, len(first) - 16))
        record = bytearray(first)
        record[random.choice(offsets.get(damage, range(-16, 0)))] ^= 1 << random.randrange(8)
        return record + second
    return dict(
        truncate=first[: -random.randint(1, 16)] + second,
        drop=second,
        repeat=first + first + second,
        reorder=second + first,
    )[damage]


async def read_record(reader: asyncio.StreamReader) -> bytes:
    header = await reader.readexactly(HEADER_BYTES)
    return header + await reader.readexactly(int.from_bytes(header[3:], "big"))


class Proxy:
    def __init__(self, is_control: bool) -> None:
        self.is_control = is_control
        self.outcomes: collections.Counter[tuple[str, str, str]] = collections.Counter()

    async def relay_records(self, reader, writer, damage: str, is_damaged: asyncio.Future) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            # The handshake has fewer than 20 records.
            for _ in range(random.randint(20, 400)):
                writer.write(await read_record(reader))
            if damage:
                records = await read_record(reader), await read_record(reader)
                writer.write(damage_records(damage, *records))
                is_damaged.set_result(None)
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def relay_connection(self, host_reader, host_writer) -> None:
        address = host_writer.get_extra_info("socket").getsockopt(
            socket.SOL_IP, SO_ORIGINAL_DST, 16
        )
        port, packed_address = struct.unpack("!2xH4s8x", address)
        try:
            peer_reader, peer_writer = await asyncio.open_connection(
                socket.inet_ntoa(packed_address), port
            )
        except ConnectionError:
            return host_writer.close()
        damage = "" if self.is_control else random.choice(DAMAGES)
        is_damaged = asyncio.get_running_loop().create_future()
        directions = [(host_reader, peer_writer), (peer_reader, host_writer)]
        receiver = random.choice(["host", "server"])
        sent, answered = directions if receiver == "server" else reversed(directions)
        sender_end = asyncio.create_task(self.relay_records(*sent, damage, is_damaged))
        receiver_end = asyncio.create_task(self.relay_records(*answered, "", is_damaged))
        await asyncio.wait(
            [sender_end, receiver_end, is_damaged], return_when=asyncio.FIRST_COMPLETED
        )
        if is_damaged.done():
            await asyncio.wait([receiver_end], timeout=CLOSE_TIMEOUT_SECONDS)
            self.outcomes[damage, receiver, "closed" if receiver_end.done() else "open"] += 1
        else:
            self.outcomes["none", receiver, "closed"] += 1
        for task in sender_end, receiver_end:
            task.cancel()
        host_writer.close()
        peer_writer.close()

    async def serve_connections(self) -> None:
        server = await asyncio.start_server(self.relay_connection, "127.0.0.1", PROXY_PORT)
        await server.serve_forever()


def count_wrong_reads(uri: str) -> tuple[int, int]:
    """Returns the numbers of wrong reads and of all reads. An I/O error raises `nbd.Error`."""
    handle, deadline = connect_nbd(uri), time.monotonic() + LOAD_SECONDS
    wrong_count = read_count = 0
    while time.monotonic() < deadline:
        regions = [os.urandom(REGION_BYTES) for _ in range(REGION_COUNT)]
        handle.pwrite(b"".join(regions), 0)
        for index, region in enumerate(regions):
            wrong_count += handle.pread(REGION_BYTES, index * REGION_BYTES) != region
        read_count += REGION_COUNT
    return wrong_count, read_count


def main(is_control: bool) -> tuple[bool, str]:
    released_role, proxy = get_option("--released", ""), Proxy(is_control)
    threading.Thread(target=asyncio.run, args=[proxy.serve_connections()], daemon=True).start()
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        pool = LocalPool(root + "/pool")
        stack.callback(pool.control_nodes, "down")
        shape = "--servers=3 --hosts=1 --coordinators=1 --managers=1 --etcd=1 --server-size=128M"
        pool.control_nodes("up", *shape.split(), check=True, is_released=bool(released_role))
        pool.control_nodes("down", check=True)
        nodes = pool.list_nodes()
        ports = ", ".join(
            str(port)
            for node in nodes
            if node["role"] in ("server", "coordinator")
            for port in pool.list_ports(node["name"])
        )
        rules = (
            "table ip proxy {\nchain out {\ntype nat hook output priority -100;\nmeta skgid"
            f" {pool.get_group_id('host-0')} tcp dport {{ {ports} }}"
            f" redirect to :{PROXY_PORT}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        pool.released_nodes = {node["name"] for node in nodes if node["role"] == released_role}
        for node in nodes:
            pool.start_node(node["name"])
        pool.run_command("wait", "--timeout", 60, check=True)
        pool.run_command("disk", "create", "vm", "--size", "4M", check=True)
        uri = pool.run_command("disk", "attach", "vm", "--host", "host-0", check=True).stdout
        try:
            wrong_count, read_count = count_wrong_reads(uri.strip())
        except nbd.Error as error:
            return True, f"expected no I/O error, got {error}"
        outcomes = dict(proxy.outcomes)
        stopped_nodes = [node["name"] for node in pool.list_nodes() if node["state"] == "stopped"]
    print(sorted(outcomes.items()))
    open_count = sum(count for key, count in outcomes.items() if key[2] == "open")
    damaged_count = sum(count for key, count in outcomes.items() if key[0] != "none")
    is_unexpected = bool(outcomes) if is_control else damaged_count < len(DAMAGES)
    return bool(wrong_count or open_count or stopped_nodes or is_unexpected), (
        f"expected no wrong read, open connection or exit, got {wrong_count} of {read_count} reads,"
        f" {open_count} of {damaged_count} damaged connections, and {stopped_nodes}"
    )


enter_network_namespace()
run_script(main)
