"""Sector contents that identify the write, the disk and the sector they belong to."""

import zlib

import numpy as np
from numpy.typing import NDArray

from audit.disks import SECTOR_BYTES

ZERO_VALUE = 0
CORRUPT_VALUE = -1
WORD_COUNT = SECTOR_BYTES // 8
MULTIPLIERS = np.arange(1, 2 * WORD_COUNT, 2, dtype=np.int64) * 0x2545F4914F6CDD1D


def generate_words(disk_name: str, offset: int, values: NDArray[np.int64]) -> NDArray[np.int64]:
    """Returns one row of words for each sector from `offset` on."""
    addresses = np.arange(offset, offset + len(values)) + (zlib.crc32(disk_name.encode()) << 30)
    seeds = (values * 0x5851F42D4C957F2D + addresses) * (values != ZERO_VALUE)
    words: NDArray[np.int64] = seeds[:, None] * MULTIPLIERS
    words[:, 0] = values
    return words


def encode_sectors(disk_name: str, offset: int, length: int, value: int) -> bytes:
    return generate_words(disk_name, offset, np.full(length, value)).tobytes()


def find_payload_sectors(words: NDArray[np.int64]) -> list[int]:
    """Returns the indices of the rows that hold a written sector of any disk and address."""
    is_payload = words[:, 1] * MULTIPLIERS[2] == words[:, 2] * MULTIPLIERS[1]
    indices: list[int] = np.flatnonzero(is_payload & (words[:, 1] != 0)).tolist()
    return indices


def decode_sectors(disk_name: str, offset: int, data: bytes | bytearray) -> list[tuple[int, int]]:
    """Returns (first sector, value) for each run of sectors that hold the same value."""
    words = np.frombuffer(data, dtype=np.int64).reshape(-1, WORD_COUNT)
    is_intact = (words == generate_words(disk_name, offset, words[:, 0])).all(axis=1)
    values = np.where(is_intact, words[:, 0], CORRUPT_VALUE).tolist()
    return [
        (offset + index, value)
        for index, value in enumerate(values)
        if index == 0 or value != values[index - 1]
    ]
