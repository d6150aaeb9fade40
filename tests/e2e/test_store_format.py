"""Reads a server's device with only the information in docs/store-format.md and store-index.md."""

import io
import itertools
import random
import struct

import pytest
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


def mix_bits(value):
    """The finalizer of SplitMix64."""
    value %= 1 << 64
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        value = (value ^ value >> shift) * factor % (1 << 64)
    return value ^ value >> 31


def has_valid_checksum(header):
    return header[8:12] == struct.pack("<I", compute_crc32c(header[:8] + bytes(4) + header[12:]))


def read_records(device, is_checkpoint_only=False):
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
        if is_checkpoint_only and sequence > checkpoint_end:
            break
    assert 0 < checkpoint_end < sequence


def decode_entry(entry):
    value = int.from_bytes(entry, "little")
    for bit_count in ENTRY_FIELD_BITS:
        value, field = divmod(value, 1 << bit_count)
        yield field


class Reader(io.BytesIO):
    def take_fixed(self, byte_count):
        return int.from_bytes(self.read(byte_count), "little")

    def take_varint(self):
        byte = self.take_fixed(1)
        return byte if byte < 0x80 else byte & 0x7F | self.take_varint() << 7

    def take_varints(self, count):
        return [self.take_varint() for _ in range(count)]

    def take_difference(self, base):
        zigzag = self.take_varint()
        return base + (zigzag >> 1 ^ -(zigzag & 1))


def read_file_pages(device, manifest):
    """Returns the payloads of the file that is next in manifest."""
    file_id, page_count, chunks = manifest.take_fixed(8), manifest.take_varint(), [0]
    for _ in range(manifest.take_varint()):
        chunks.append(manifest.take_difference(chunks[-1]))
    chunk_bytes = struct.unpack_from("<I", device, 32)[0] // 64
    slots = b"".join(device[chunk * chunk_bytes :][:chunk_bytes] for chunk in chunks[1:])
    payloads = []
    for page in range(page_count):
        slot = page // 60 * 64 + page % 60
        payload, checksum = struct.unpack_from("<4092sI", slots, slot * PAGE_BYTES)
        assert checksum == compute_crc32c(struct.pack("<Q", mix_bits(file_id + page)) + payload)
        payloads.append(payload)
    return payloads


def decode_leaf(leaf, entry_count):
    """Yields each entry's partition, and its fields in the order of decode_entry."""
    contexts = []
    shape = sequence = 0
    end = next_location = 1
    for _ in range(entry_count):
        flags = leaf.take_fixed(1)
        if flags & 1 and (index := leaf.take_varint()) == len(contexts):
            contexts.append((contexts[-1] if contexts else 0) + leaf.take_varints(4)[0])
            leaf.take_fixed(4)
        shape = leaf.take_fixed(2) if flags & 2 else shape
        first = leaf.take_difference(end) if flags & 4 else end
        sequence, location = leaf.take_varints(2) if flags & 8 else (sequence, next_location)
        checksum = leaf.take_fixed(4) if flags & 16 else 0
        kind, counts = shape & 3, [shape >> shift & 15 for shift in (4, 8, 12)]
        end = first + (counts[0] + 1 if kind == 0 else location)
        next_location = location + counts[1] + 1
        yield contexts[index], (first, kind, None, *counts, None, sequence, checksum, location)


def read_run_entries(device):
    """Yields the group and the fields of the forward runs' entries, oldest first."""
    contents = b""
    for record_type, _, payload in read_records(device, is_checkpoint_only=True):
        if record_type == 10:
            contents = contents[: struct.unpack_from("<I", payload)[0]] + payload[8:]
    manifest = Reader(contents)
    has_base, _, ended_count = manifest.take_varints(3)
    assert (has_base, ended_count) == (0, 0)
    groups = {}
    for _ in range(manifest.take_varint()):
        group, _ = manifest.take_varint(), manifest.take_fixed(8)
        groups[manifest.take_varints(5)[0]] = group
        manifest.take_varints(4 * manifest.take_varint())
    # The runs have the entries in memory too.
    manifest.read(manifest.take_varint())
    manifest.take_varints(manifest.take_varint())
    runs = []
    for _ in range(manifest.take_varint()):
        runs.append(read_file_pages(device, manifest))
        manifest.take_varints(9)
    assert runs
    for pages in reversed(runs):
        while pages:
            is_leaf, page_count, count = struct.unpack_from("<HHI", pages[0])
            body, pages = b"".join(pages[:page_count])[40:], pages[page_count:]
            for partition, fields in decode_leaf(Reader(body), count) if is_leaf else ():
                yield groups.get(partition), fields


def read_log_entries(device):
    for record_type, group, payload in read_records(device):
        for offset in range(0, len(payload), 24) if record_type in (1, 8) else ():
            yield group, decode_entry(payload[offset : offset + 24])


def read_data_sectors(device, store_format):
    """Returns the contents of the data sectors of a store that holds one disk."""
    assert struct.unpack_from("<I", device, 12) == (store_format,)
    locations = {}
    run_entries = read_run_entries(device) if store_format == 2 else ()
    for group, fields in itertools.chain(run_entries, read_log_entries(device)):
        first, kind, _, count, block_count, skipped, _, _, checksum, last_field = fields
        block = (last_field * SECTOR_BYTES, (block_count + 1) * SECTOR_BYTES, checksum)
        for index in range(count + 1 if kind == 0 else last_field):
            locations[group, first + index] = (block, skipped + index) if kind == 0 else None
    data_locations = list(filter(None, locations.values()))
    for offset, size, checksum in {block for block, _ in data_locations}:
        assert compute_crc32c(device[offset : offset + size]) == checksum
    offsets = [block[0] + index * SECTOR_BYTES for block, index in data_locations]
    return [device[offset : offset + SECTOR_BYTES] for offset in offsets]


@pytest.mark.parametrize("store_format", [1, 2])
def test_documented_format_yields_the_written_sectors(start_cluster, store_format):
    assert compute_crc32c(b"123456789") == 0xE3069283
    program = RELEASED_PROGRAM if store_format == 1 else FLOWDISK
    cluster = start_cluster(
        program=program, servers=3, server_size="16M", server_iops=0, managers=1, etcd=1
    )
    servers = cluster.list_node_names("server")
    if store_format == 1:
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
        device = (cluster.get_state_directory(server) / "device").read_bytes()
        stored_sectors.update(read_data_sectors(device, store_format))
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
