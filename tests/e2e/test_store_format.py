"""Reads a server's device with only the information in docs/store-format.md."""

import random
import struct

from local_cluster import FLOWDISK, RELEASED_PROGRAM, connect_nbd
from verified_workload import verify_contents

SECTOR_BYTES = 512
PAGE_BYTES = 4096
HEADER_BYTES = 48
ENTRY_FIELD_BITS = (40, 2, 1, 4, 4, 4, 9, 48, 32, 48)


def compute_table_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


CRC_TABLE = [compute_table_entry(value) for value in range(256)]


def compute_crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_TABLE[(value ^ byte) & 0xFF] ^ value >> 8
    return value ^ 0xFFFFFFFF


def has_valid_checksum(header):
    return header[8:12] == struct.pack("<I", compute_crc32c(header[:8] + bytes(4) + header[12:]))


def read_records(device):
    """Yields (type, group, payload). The last commit must not be torn."""
    assert device[:8] == b"FLOWDISK" and has_valid_checksum(device[:64])
    salt, _, _, sequence, offset, checkpoint_end = struct.unpack_from("<QIIQQQ", device, 24)
    while has_valid_checksum(header := device[offset : offset + HEADER_BYTES]):
        fields = struct.unpack("<QIIQQQII", header)
        next_offset, data_bytes, record_bytes = fields[5:]
        if (fields[0], *fields[3:5]) != (salt, sequence, offset) or record_bytes == 0:
            break
        rest_offset = offset + PAGE_BYTES + data_bytes
        records = device[offset + HEADER_BYTES : offset + PAGE_BYTES]
        records = (records + device[rest_offset : rest_offset + record_bytes])[:record_bytes]
        assert compute_crc32c(records) == fields[2]
        while records:
            record_type, payload_bytes, _, group = struct.unpack_from("<IIQI", records)
            yield record_type, group, records[32 : 32 + payload_bytes]
            records = records[32 + payload_bytes :]
        sequence, offset = sequence + 1, next_offset
    assert 0 < checkpoint_end < sequence


def decode_entry(entry):
    value = int.from_bytes(entry, "little")
    for bit_count in ENTRY_FIELD_BITS:
        value, field = divmod(value, 1 << bit_count)
        yield field


def read_data_sectors(device):
    """Returns the contents of the data sectors of a store that holds one disk."""
    locations = {}
    for record_type, group, payload in read_records(device):
        for offset in range(0, len(payload), 24) if record_type in (1, 8) else ():
            first, kind, _, count, block_count, skipped, _, _, checksum, last_field = decode_entry(
                payload[offset : offset + 24]
            )
            block = (last_field * SECTOR_BYTES, (block_count + 1) * SECTOR_BYTES, checksum)
            for index in range(count + 1 if kind == 0 else last_field):
                locations[group, first + index] = (block, skipped + index) if kind == 0 else None
    data_locations = list(filter(None, locations.values()))
    for offset, size, checksum in {block for block, _ in data_locations}:
        assert compute_crc32c(device[offset : offset + size]) == checksum
    offsets = [block[0] + index * SECTOR_BYTES for block, index in data_locations]
    return [device[offset : offset + SECTOR_BYTES] for offset in offsets]


def test_documented_format_yields_the_written_sectors(start_cluster):
    assert compute_crc32c(b"123456789") == 0xE3069283
    # This program keeps format 1 in a pool that the released one has created.
    cluster = start_cluster(
        program=RELEASED_PROGRAM, servers=3, server_size="16M", server_iops=0, managers=1, etcd=1
    )
    servers = cluster.list_node_names("server")
    cluster.control("kill", *servers)
    cluster.program = FLOWDISK
    cluster.control("start", *servers)
    cluster.wait_until_ready()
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
    stored_sectors = set()
    for server in servers:
        stored_sectors.update(
            read_data_sectors((cluster.get_state_directory(server) / "device").read_bytes())
        )
    missing_indexes = [
        index for index, data in enumerate(sectors) if data and data not in stored_sectors
    ]
    assert not missing_indexes


def has_retained_entries(device):
    return any(
        record_type == 6 and payload.startswith(struct.pack("<I", 257))
        for record_type, _, payload in read_records(device)
    )


def overwrite_randomly(uri, contents, generator):
    """Fills the logs several times, with writes in doubt at every checkpoint."""
    with connect_nbd(uri) as handle:
        for _ in range(1500):
            length = generator.randint(1, 128) * SECTOR_BYTES
            offset = generator.randrange(0, len(contents) - length, SECTOR_BYTES)
            contents[offset : offset + length] = generator.randbytes(length)
            handle.pwrite(contents[offset : offset + length], offset)


def test_released_program_opens_the_stores_after_a_rollback(start_cluster):
    cluster = start_cluster(
        program=RELEASED_PROGRAM, servers=3, server_size="16M", server_iops=0, managers=1, etcd=1
    )
    uri = cluster.create_attached_disk("a", size="4M")
    servers = cluster.list_node_names("server")
    contents = bytearray(4 << 20)
    generator = random.Random(1)
    for program in (FLOWDISK, RELEASED_PROGRAM, FLOWDISK):
        overwrite_randomly(uri, contents, generator)
        cluster.control("kill", "host-0", *servers)
        if cluster.program == FLOWDISK:
            paths = [cluster.get_state_directory(server) / "device" for server in servers]
            assert any(has_retained_entries(path.read_bytes()) for path in paths)
        cluster.program = program
        cluster.control("start", "host-0", *servers)
        cluster.wait_until_ready()
        verify_contents(uri, contents)
