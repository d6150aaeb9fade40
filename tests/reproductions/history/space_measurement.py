"""Measures the space that the servers use, and what the metadata in etcd lets one expect."""
import base64
import contextlib
import json
import os
import pathlib
import tempfile
from typing import Any

from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from history_pool import LocalPool, SetupError

# The field numbers of pb::Revocation.
DISK_FIELD, MINIMUM_ATTACH_EPOCH_FIELD, MIGRATION_EPOCH_FIELD = 1, 2, 82
STORE_FORMAT_OFFSET = 12


def read_metadata(pool: LocalPool) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory() as directory:
        path = pathlib.Path(directory, "backup")
        pool.run_command("metadata", "backup", path, check=True)
        entries = json.loads(path.read_text())["entries"]
    return {key: base64.b64decode(value) for key, value in entries}


def list_disk_ids(metadata: dict[str, bytes], field_number: int) -> set[int]:
    """Returns the disks with a revocation whose field `field_number` is not 0."""
    revocations = [
        {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(value))}
        for key, value in metadata.items()
        if key.startswith("/flowdisk/revocations/")
    ]
    return {revocation[DISK_FIELD] for revocation in revocations if field_number in revocation}


def list_migrated_disks(pool: LocalPool) -> set[int]:
    return list_disk_ids(read_metadata(pool), MIGRATION_EPOCH_FIELD)


def read_store_format(pool: LocalPool, server: str) -> int:
    with open(pool.get_storage_path(server), "rb") as device:
        return int.from_bytes(os.pread(device.fileno(), 4, STORE_FORMAT_OFFSET), "little")


def sample_migrated_disks(pool: LocalPool, servers: list[str]) -> None:
    """Call it every second: `disk recover` of 0.2.1 drops a migration epoch that servers keep."""
    if pool.is_upgraded and not pool.is_converted:
        with contextlib.suppress(SetupError, FileNotFoundError):  # An outage of etcd, or a wipe.
            is_converted = all(read_store_format(pool, server) == 2 for server in servers)
            pool.format_1_migrated_ids |= list_migrated_disks(pool)
            pool.is_converted = is_converted


def measure_space(pool: LocalPool, intervals: list[dict[str, Any]]) -> dict[str, Any]:
    """Returns the input of `check_history.list_unfreed_bytes`. `intervals` are the faults."""
    metadata = read_metadata(pool)
    servers = json.loads(pool.run_command("server", "list", "--json", check=True).stdout)
    disk_ids = list_disk_ids(metadata, DISK_FIELD)
    migrated_ids = list_disk_ids(metadata, MIGRATION_EPOCH_FIELD)
    format_1_ids = pool.format_1_migrated_ids | (set() if pool.is_converted else migrated_ids)
    finalization = next((entry for entry in intervals if entry["kind"] == "finalize"), None)
    return dict(
        map_bytes=len(metadata["/flowdisk/map"]),
        revoked_disk_count=len(disk_ids),
        is_upgraded=pool.is_upgraded,
        min_migration_entry_count=(
            pool.migrated_count_before_finalization if finalization else len(migrated_ids)
        ),
        max_migration_entry_count=len(format_1_ids),
        # The purge of an orphan, and one that a restore has repeated, name no epoch.
        orphan_count=len(disk_ids - list_disk_ids(metadata, MINIMUM_ATTACH_EPOCH_FIELD)),
        servers_wiped_after_finalization=[
            node
            for entry in intervals
            if finalization and entry["kind"] == "wipe" and entry["start"] > finalization["end"]
            for node in entry["nodes"]
        ],
        used_bytes={
            server["name"]: server["used_bytes"] for server in servers if server["state"] == "up"
        },
    )
