"""The stored formats: their documentation, a rollback and the migration."""

import random
import struct

import pytest
from local_cluster import FLOWDISK, RELEASED_PROGRAM, connect_nbd, wait_until
from store_reader import (
    SECTOR_BYTES,
    compute_crc32c,
    read_data_sectors,
    read_format_version,
    read_records,
)
from verified_workload import verify_contents

SMALL_POOL = {"servers": 3, "server_size": "16M", "server_iops": 0, "managers": 1, "etcd": 1}


def list_devices(cluster):
    return [
        cluster.get_state_directory(name) / "device" for name in cluster.list_node_names("server")
    ]


def list_format_versions(cluster):
    return [read_format_version(path) for path in list_devices(cluster)]


@pytest.mark.parametrize(("program", "format_version"), [(RELEASED_PROGRAM, 1), (FLOWDISK, 2)])
def test_documented_format_yields_the_written_sectors(start_cluster, program, format_version):
    assert compute_crc32c(b"123456789") == 0xE3069283
    cluster = start_cluster(program=program, **SMALL_POOL)
    generator = random.Random(1)
    sectors = [None] * 8192
    with connect_nbd(cluster.create_attached_disk("a")) as handle:
        for _ in range(1500):
            count = generator.randint(1, 128)
            first = generator.randrange(len(sectors) - count)
            if generator.random() < 0.1:
                sectors[first : first + count] = [None] * count
                handle.trim(count * SECTOR_BYTES, first * SECTOR_BYTES)
            else:
                sectors[first : first + count] = [
                    generator.randbytes(SECTOR_BYTES) for _ in range(count)
                ]
                handle.pwrite(b"".join(sectors[first : first + count]), first * SECTOR_BYTES)
    cluster.control("down")
    assert list_format_versions(cluster) == [format_version] * 3
    stored_sectors = set()
    for path in list_devices(cluster):
        stored_sectors.update(read_data_sectors(path.read_bytes()))
    missing_indexes = [
        index for index, data in enumerate(sectors) if data and data not in stored_sectors
    ]
    assert not missing_indexes


def has_retained_entries(device):
    return any(
        record.type == 6 and record.payload.startswith(struct.pack("<I", 257))
        for record in read_records(device)
    )


def overwrite_randomly(uri, contents, generator):
    """Fills the logs several times, with writes in doubt at every checkpoint."""
    with connect_nbd(uri) as handle:
        for _ in range(1500):
            length = generator.randint(1, 128) * SECTOR_BYTES
            offset = generator.randrange(0, len(contents) - length, SECTOR_BYTES)
            contents[offset : offset + length] = generator.randbytes(length)
            handle.pwrite(contents[offset : offset + length], offset)


def test_released_program_opens_the_stores_until_the_upgrade_is_finalized(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, **SMALL_POOL)
    uri = cluster.create_attached_disk("a", size="4M")
    servers = cluster.list_node_names("server")
    contents = bytearray(4 << 20)
    generator = random.Random(1)
    for program in (FLOWDISK, RELEASED_PROGRAM, FLOWDISK):
        overwrite_randomly(uri, contents, generator)
        cluster.control("kill", "host-0", *servers)
        if cluster.program == FLOWDISK:
            assert any(has_retained_entries(path.read_bytes()) for path in list_devices(cluster))
        cluster.program = program
        cluster.control("start", "host-0", *servers)
        cluster.wait_until_ready()
        verify_contents(uri, contents)

    cluster.control("down")
    cluster.control("up")
    cluster.wait_until_ready()
    assert list_format_versions(cluster) == [1] * 3
    cluster.run("upgrade", "finalize")
    overwrite_randomly(uri, contents, generator)
    wait_until(lambda: list_format_versions(cluster) == [2] * 3, "the stores have migrated")
    cluster.control("kill", "host-0", *servers)
    cluster.control("start", "host-0", *servers)
    cluster.wait_until_ready()
    verify_contents(uri, contents)
