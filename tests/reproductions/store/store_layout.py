"""Parses the log and the manifest of a store, as docs/store-format.md and store-index.md
specify."""

import dataclasses
import os
import struct

PAGE_BYTES, MANIFEST_CHUNK_TYPE = 4096, 10


@dataclasses.dataclass
class Commit:
    sequence: int
    offset: int
    block_bytes: int
    records: bytes


@dataclasses.dataclass
class Run:
    is_forward: bool
    entry_count: int
    page_offsets: list


class ByteReader:
    def __init__(self, data):
        self.data, self.position = data, 0

    def skip_bytes(self, byte_count):
        self.position += byte_count

    def read_varint(self):
        value = shift = 0
        while True:
            byte = self.data[self.position]
            self.position += 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    def skip_varints(self, count):
        for _ in range(count):
            self.read_varint()


class StoreLayout:
    def __init__(self, path):
        with open(path, "rb") as device:
            superblock = os.pread(device.fileno(), 64, 0)
            self.format_version = superblock[12]
            fields = struct.unpack_from("<8sIIQQQ", superblock, 24)
            (
                salt,
                self.segment_bytes,
                self.segment_count,
                sequence,
                offset,
                self.checkpoint_end,
            ) = fields
            self.commits = []
            while (page := os.pread(device.fileno(), PAGE_BYTES, offset))[:8] == salt:
                found_sequence, _, next_offset, block_bytes, record_bytes = struct.unpack_from(
                    "<QQQII", page, 16
                )
                if found_sequence != sequence or record_bytes == 0:
                    break
                records = page[48 : 48 + record_bytes]
                records += os.pread(
                    device.fileno(), record_bytes - len(records), offset + PAGE_BYTES + block_bytes
                )
                self.commits.append(Commit(sequence, offset, block_bytes, records))
                sequence, offset = sequence + 1, next_offset
            self.tail_offset = offset

    def read_manifest(self):
        manifest = b""
        for commit in self.commits:
            position = 0
            while commit.sequence <= self.checkpoint_end and position < len(commit.records):
                record_type, _, size = struct.unpack_from("<HHI", commit.records, position)
                payload = commit.records[position + 32 : position + 32 + size]
                if record_type == MANIFEST_CHUNK_TYPE:
                    manifest = manifest[: struct.unpack_from("<I", payload)[0]] + payload[8:]
                position += 32 + size
        return manifest

    def read_file(self, reader):
        """Returns the device offset of each page that is no parity page."""
        reader.skip_bytes(8)
        page_count, chunks, chunk = reader.read_varint(), [], 0
        for _ in range(reader.read_varint()):
            difference = reader.read_varint()
            chunks.append(chunk := chunk + (difference >> 1 ^ -(difference & 1)))
        chunk_bytes = self.segment_bytes // 64
        positions = [(page // 60 * 64 + page % 60) * PAGE_BYTES for page in range(page_count)]
        return [
            chunks[position // chunk_bytes] * chunk_bytes + position % chunk_bytes
            for position in positions
        ]

    def list_runs(self):
        """Returns the runs of the last checkpoint, newest first. Sets `base_offsets`."""
        reader = ByteReader(self.read_manifest())
        self.base_offsets = self.read_file(reader) if reader.read_varint() else []
        reader.read_varint()
        reader.skip_varints(reader.read_varint())
        for _ in range(reader.read_varint()):
            reader.read_varint()
            reader.skip_bytes(8)
            reader.skip_varints(5)
            reader.skip_varints(4 * reader.read_varint())
        reader.skip_bytes(reader.read_varint())
        reader.skip_varints(reader.read_varint())
        runs = []
        for is_forward in (True, False):
            for _ in range(reader.read_varint()):
                page_offsets = self.read_file(reader)
                runs.append(Run(is_forward, reader.read_varint(), page_offsets))
                reader.skip_varints(8)
        return runs
