"""Archives of the data that a crashed pool of each release left, in stored_pools/RELEASE.tar.xz.

To write one, with the commit that CHANGELOG.md names for the release:

    tests/e2e/build-release.sh COMMIT build/release-COMMIT
    /usr/bin/python3 tests/e2e/stored_pool.py RELEASE build/release-COMMIT/flowdisk
"""

import base64
import contextlib
import io
import json
import os
import random
import socket
import struct
import sys
import tarfile
import tempfile
from pathlib import Path

from local_cluster import Cluster, connect_nbd, get_socket_path, wait_until
from stored_metadata import MAP_KEY, call_etcd, read_keys, read_map
from test_vhost_user_faults import AVAILABLE, DESCRIPTORS, HEADER, QUEUE_SIZE, USED, FrontEnd
from wire_client import get_message_class

ARCHIVE_DIRECTORY = Path(__file__).parent / "stored_pools"
RELEASES = ("0.1.0", "0.1.1", "0.2.0", "0.2.1")
CLUSTER_OPTIONS = dict(servers=3, server_size="16M", server_iops=0, hosts=2, managers=1, etcd=1)
CLUSTER_OPTIONS.update(coordinators=0, set='pool.stripe_size="64K"')
SERVERS = ("server-0", "server-1", "server-2")
HOSTS = ("host-0", "host-1")
DISK_BYTES = 2 << 20
SECTOR_BYTES = 512
# Belongs to the certificate authority, which the archive omits.
REVOCATION_LIST_PREFIX = b"/flowdisk-etcd-crl/"
GET_INFLIGHT_FD, SET_INFLIGHT_FD, SET_VRING_BASE = 31, 32, 10
GET_ID_REQUEST = 8


class ResumableFrontEnd(FrontEnd):
    """Has an inflight region. Continues from `memory` and `region`, as QEMU does after it has
    reconnected."""

    def __init__(self, socket_path, memory=b"", region=b""):
        self.initial_memory, self.initial_region = memory, region
        super().__init__(socket_path)

    def configure_ring(self):
        self.send_message(GET_INFLIGHT_FD, struct.pack("<16xHH4x", 1, QUEUE_SIZE))
        reply, [self.region_file], _, _ = socket.recv_fds(self.socket, 36, 1)
        self.region_bytes = struct.unpack_from("<Q", reply, 12)[0]
        os.pwrite(self.region_file, self.initial_region, 0)
        self.memory[: len(self.initial_memory)] = self.initial_memory
        self.send_message(SET_INFLIGHT_FD, reply[12:], self.region_file)
        self.send_message(SET_VRING_BASE, struct.pack("<II", 0, len(self.list_used_heads())))

    def close(self):
        super().close()
        os.close(self.region_file)

    def list_used_heads(self):
        return [self.memory[USED + 4 + 8 * index] for index in range(self.memory[USED + 2])]

    def start_overtaken_write(self):
        """Starts the write with head 0, and completes a request for the serial number after it."""
        self.prepare_write()
        header = HEADER + 64
        chain = [(header, 16, 1, 4), (header + 16, 20, 3, 5), (header + 36, 1, 2, 0)]
        for index, descriptor in enumerate(chain, 3):
            struct.pack_into("<QIHH", self.memory, DESCRIPTORS + 16 * index, *descriptor)
        struct.pack_into("<I", self.memory, header, GET_ID_REQUEST)
        struct.pack_into("<3H", self.memory, AVAILABLE + 2, 2, 0, 3)
        os.eventfd_write(self.kick, 1)
        wait_until(lambda: self.list_used_heads() == [3], "the second request completes")


def overwrite_disk(uri, contents, write_count):
    """Also changes `contents`. Each write has a label, so that the archive compresses well."""
    with connect_nbd(uri) as handle:
        for label in range(1, write_count + 1):
            length = random.randint(1, random.choice((4, 16, 128))) * SECTOR_BYTES
            offset = random.randrange(0, DISK_BYTES - length, SECTOR_BYTES)
            if random.random() < 0.05:
                contents[offset : offset + length] = bytes(length)
                handle.trim(length, offset)
                continue
            contents[offset : offset + length] = b"".join(
                struct.pack("<II504x", label, index) for index in range(length // SECTOR_BYTES)
            )
            handle.pwrite(contents[offset : offset + length], offset)


def create_disks(cluster, has_recoverable_deletion):
    """Returns the URIs of the disks that stay attached, and the contents of all, by name."""
    cluster.run("policy", "create", "bronze", limit=50000)
    cluster.run("policy", "create", "tenant", type="aggregated", limit=60000)
    policies = {
        "attached": dict(reservation=100, limit=70000, weight=200),
        "migrating": dict(policy="tenant"),
        "detached": dict(policy="bronze"),
        "deleted": {},
    }
    uris, contents = {}, {}
    for name, policy in policies.items():
        uris[name] = cluster.create_attached_disk(name, DISK_BYTES, **policy)
        contents[name] = bytearray(DISK_BYTES)
        # The first disk fills each log several times, which leaves checkpoints.
        overwrite_disk(uris[name], contents[name], 2500 if name == "attached" else 200)
    cluster.attach_disk("migrating", "host-1", migrate=True)
    for name in ("detached", "deleted"):
        cluster.run("disk", "detach", name)
        del uris[name]
    cluster.run("disk", "delete", "deleted")
    if not has_recoverable_deletion:
        del contents["deleted"]
    return uris, contents


def run_pool(cluster, release):
    """Returns the archive's files. The pool crashes while server-2 has missed writes."""
    cluster.control("up", **CLUSTER_OPTIONS)
    cluster.wait_until_ready()
    uris, contents = create_disks(cluster, has_recoverable_deletion=release >= "0.2.0")
    cluster.control("kill", "server-2")
    overwrite_disk(uris["attached"], contents["attached"], 200)
    files = {f"disks/{name}": bytes(data) for name, data in contents.items()}
    with contextlib.ExitStack() as stack:
        front_end = None
        if release >= "0.2.0":
            cluster.run("disk", "create", "guest", size=DISK_BYTES)
            front_end = ResumableFrontEnd(cluster.attach_disk("guest", protocol="vhost-user"))
            stack.callback(front_end.close)
        cluster.run("metadata", "backup", cluster.directory / "backup.json")
        description = {
            "disks": cluster.run_json("disk", "list"),
            "policies": cluster.run_json("policy", "list"),
            "sockets": {name: Path(get_socket_path(uri)).name for name, uri in uris.items()},
        }
        cluster.control("pause", "manager-0", *SERVERS[:2])
        if front_end:
            front_end.start_overtaken_write()
        cluster.control("kill", "manager-0", *HOSTS, *SERVERS[:2])
        if front_end:
            files["guest/memory"] = front_end.memory[:]
            files["guest/region"] = os.pread(front_end.region_file, front_end.region_bytes, 0)
    description["keys"] = {
        key.decode(): base64.b64encode(value).decode()
        for key, value in read_keys(cluster).items()
        if not key.startswith(REVOCATION_LIST_PREFIX)
    }
    files["description.json"] = json.dumps(description).encode()
    files["backup.json"] = (cluster.directory / "backup.json").read_bytes()
    for path in [f"{name}/device" for name in SERVERS] + [f"{name}/host.state" for name in HOSTS]:
        files[f"state/{path}"] = (cluster.directory / "state" / path).read_bytes()
    return files


def write_archive(release, program):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory, program)
        try:
            files = run_pool(cluster, release)
        finally:
            cluster.control("down")
    with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz", "w:xz", preset=9) as archive:
        for name, data in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))


class StoredPool:
    """Replaces all data of a new cluster by an archive's. Only etcd runs afterwards."""

    def __init__(self, start_cluster, release):
        with tarfile.open(ARCHIVE_DIRECTORY / f"{release}.tar.xz") as archive:
            self.files = {member.name: archive.extractfile(member).read() for member in archive}
        self.description = json.loads(self.files["description.json"])
        self.cluster = cluster = start_cluster(**CLUSTER_OPTIONS)
        cluster.control("kill", "manager-0", *HOSTS, *SERVERS)
        for name, data in self.files.items():
            if name.startswith("state/"):
                (cluster.directory / name).write_bytes(data)
        self.replace_keys()

    def replace_keys(self):
        """The stored map gets the addresses of the cluster, and is otherwise unchanged."""
        keys = {
            key.encode(): base64.b64decode(value) for key, value in self.description["keys"].items()
        }
        stored_map = get_message_class("ClusterMap").FromString(keys[MAP_KEY])
        for stored_entry, entry in zip(stored_map.servers, read_map(self.cluster).servers):
            stored_entry.addresses[:] = entry.addresses
        stored_map.epoch += 1
        keys[MAP_KEY] = stored_map.SerializeToString()
        call_etcd(self.cluster, "deleterange", key=b"/flowdisk/", range_end=b"/flowdisk0")
        for key, value in keys.items():
            call_etcd(self.cluster, "put", key=key, value=value)


if __name__ == "__main__":
    write_archive(sys.argv[1], Path(sys.argv[2]).resolve())
