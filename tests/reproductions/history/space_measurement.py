"""Measures the space that the servers use, and what the metadata in etcd lets one expect."""
import base64
import json
import pathlib
import tempfile
from typing import Any

from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from history_pool import LocalPool

# The field numbers of pb::Revocation.
DISK_FIELD, MINIMUM_ATTACH_EPOCH_FIELD, MIGRATION_EPOCH_FIELD = 1, 2, 82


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


def count_migrated_disks(pool: LocalPool) -> int:
    return len(list_disk_ids(read_metadata(pool), MIGRATION_EPOCH_FIELD))


def measure_space(pool: LocalPool, intervals: list[dict[str, Any]]) -> dict[str, Any]:
    """Returns the input of `check_history.list_unfreed_bytes`. `intervals` are the faults."""
    metadata = read_metadata(pool)
    servers = json.loads(pool.run_command("server", "list", "--json", check=True).stdout)
    disk_ids = list_disk_ids(metadata, DISK_FIELD)
    finalization = next((entry for entry in intervals if entry["kind"] == "finalize"), None)
    return dict(
        map_bytes=len(metadata["/flowdisk/map"]),
        revoked_disk_count=len(disk_ids),
        is_upgraded=pool.is_upgraded,
        migrated_disk_count=len(list_disk_ids(metadata, MIGRATION_EPOCH_FIELD)),
        migrated_count_before_finalization=pool.migrated_count_before_finalization,
        migrated_count_after_conversion=pool.migrated_count_after_conversion,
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
