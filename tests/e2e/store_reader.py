"""Reads a server's device with only the information in docs/store-format.md."""

import io
import struct
from collections import namedtuple

SECTOR_BYTES = 512
PAGE_BYTES = 4096
PAYLOAD_BYTES = 4092
HEADER_BYTES = 48
ENTRY_FIELD_BITS = (40, 2, 1, 4, 4, 4, 9, 48, 32, 48)

Record = namedtuple("Record", "sequence type group payload")
# The two counts are stored minus 1.
Entry = namedtuple("Entry", "first kind count block_count skipped checksum last_field")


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


def read_format_version(device_path):
    with device_path.open("rb") as device:
        return struct.unpack_from("<I", device.read(16), 12)[0]


def read_records(device):
    """Yields the records from the start of the replay. The last commit must not be torn."""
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
            record_type, _, payload_bytes, _, group = struct.unpack_from("<HHIQI", records)
            yield Record(sequence, record_type, group, records[32 : 32 + payload_bytes])
            records = records[32 + payload_bytes :]
        sequence, offset = sequence + 1, next_offset
    assert 0 < checkpoint_end < sequence


def decode_entry(entry):
    value = int.from_bytes(entry, "little")
    fields = []
    for bit_count in ENTRY_FIELD_BITS:
        value, field = divmod(value, 1 << bit_count)
        fields.append(field)
    return Entry(*fields[:2], *fields[3:6], *fields[8:])


def count_sectors(entry):
    return entry.count + 1 if entry.kind == 0 else entry.last_field


class Reader(io.BytesIO):
    def take_fixed(self, byte_count):
        return int.from_bytes(self.read(byte_count), "little")

    def take_varint(self):
        (byte,) = self.read(1)
        return byte if byte < 128 else byte - 128 + (self.take_varint() << 7)

    def take_difference(self, base):
        zigzag = self.take_varint()
        return base + (zigzag >> 1 ^ -(zigzag & 1))

    def take_list(self, take_element):
        return [take_element() for _ in range(self.take_varint())]

    def take_reference(self):
        """Returns the node's first page and its page count."""
        return [self.take_varint() for _ in range(8)][6:]


def decode_leaf(reader, count):
    """Yields (partition, entry)."""
    partitions = []
    entry = Entry(0, 0, 0, 0, 0, 0, 0)
    for _ in range(count):
        flags = reader.take_fixed(1)
        first = entry.first + count_sectors(entry)
        last_field = entry.last_field + entry.block_count + 1
        if flags & 1:
            if (index := reader.take_varint()) == len(partitions):
                partitions.append(reader.take_varint() + (partitions[-1] if partitions else 0))
                for _ in range(3):
                    reader.take_varint()
                reader.take_fixed(4)
        if flags & 2:
            shape = reader.take_fixed(2)
            entry = Entry(0, shape & 3, shape >> 4 & 15, shape >> 8 & 15, shape >> 12, 0, 0)
        if flags & 4:
            first = reader.take_difference(first)
        if flags & 8:
            _, last_field = reader.take_varint(), reader.take_varint()
        checksum = reader.take_fixed(4) if flags & 16 else 0
        entry = entry._replace(first=first, checksum=checksum, last_field=last_field)
        yield partitions[index], entry


def read_run(device, manifest):
    """Returns (partition, entry) for the next run of the manifest."""
    run_id, _, _ = manifest.take_fixed(8), manifest.take_varint(), manifest.take_varint()
    root = manifest.take_reference()
    chunks = [0]
    for _ in range(manifest.take_varint()):
        chunks.append(manifest.take_difference(chunks[-1]))
    chunk_bytes = struct.unpack_from("<I", device, 32)[0] // 64
    slots = b"".join(device[chunk * chunk_bytes :][:chunk_bytes] for chunk in chunks[1:])

    def read_page(page):
        slot = slots[(page // 60 * 64 + page % 60) * PAGE_BYTES :][:PAGE_BYTES]
        checksum = compute_crc32c(struct.pack("<QQ", run_id, page) + slot[:PAYLOAD_BYTES])
        assert slot[PAYLOAD_BYTES:] == struct.pack("<I", checksum)
        return slot[:PAYLOAD_BYTES]

    def read_node(first_page, page_count):
        node = Reader(b"".join(map(read_page, range(first_page, first_page + page_count))))
        is_leaf, _, count = struct.unpack_from("<HHI", node.read(40))
        if is_leaf:
            yield from decode_leaf(node, count)
        for _ in range(0 if is_leaf else count):
            yield from read_node(*node.take_reference())
            node.read(node.take_varint())

    return list(read_node(*root))


def read_flushed_entries(device):
    """Returns (group, entry) for the forward runs, from the oldest to the newest."""
    (checkpoint_end,) = struct.unpack_from("<Q", device, 56)
    manifest = Reader(
        b"".join(
            record.payload[8:]
            for record in read_records(device)
            if record.type == 10 and record.sequence <= checkpoint_end
        )
    )
    groups = {}
    manifest.take_varint()
    for _ in range(manifest.take_varint()):
        group, _, partition = manifest.take_varint(), manifest.take_fixed(8), manifest.take_varint()
        groups[partition] = group
        manifest.take_list(lambda: [manifest.take_varint() for _ in range(3)])
    manifest.read(manifest.take_varint())
    manifest.take_list(manifest.take_varint)
    runs = manifest.take_list(lambda: read_run(device, manifest))
    assert runs
    return [(groups.get(partition), entry) for run in reversed(runs) for partition, entry in run]


def read_data_sectors(device):
    """Returns the contents of the data sectors of a store that holds one layer of one disk."""
    entries = read_flushed_entries(device) if device[12] == 2 else []
    for record in read_records(device):
        for offset in range(0, len(record.payload), 24) if record.type in (1, 8) else ():
            entries.append((record.group, decode_entry(record.payload[offset : offset + 24])))
    locations = {}
    for group, entry in entries:
        block_bytes = (entry.block_count + 1) * SECTOR_BYTES
        block = (entry.last_field * SECTOR_BYTES, block_bytes, entry.checksum)
        for index in range(count_sectors(entry)):
            location = (block, entry.skipped + index) if entry.kind == 0 else None
            locations[group, entry.first + index] = location
    data_locations = list(filter(None, locations.values()))
    for offset, size, checksum in {block for block, _ in data_locations}:
        assert compute_crc32c(device[offset : offset + size]) == checksum
    offsets = [block[0] + index * SECTOR_BYTES for block, index in data_locations]
    return [device[offset : offset + SECTOR_BYTES] for offset in offsets]
