"""The audited disks: their policies and the workload of each."""

from dataclasses import dataclass

SECTOR_BYTES = 512
SECTORS_PER_UNIT = 16
SECTORS_PER_MIB = 2048


@dataclass(frozen=True)
class Disk:
    """Lengths are in sectors. A policy value of 0 means none."""

    name: str
    sector_count: int
    max_length: int
    alignment: int = 1
    queue_depth: int = 8
    # Requests per second; 0 keeps the queue full.
    request_rate: int = 0
    read_fraction: float = 0.5
    # The fraction of the modifications that are trims or write-zeroes.
    zero_fraction: float = 0.0
    # Mean seconds until the client closes its socket with requests in flight; 0 never does.
    reconnect_period: float = 0.0
    # The client alternately sends and idles for this many seconds; 0 never idles.
    idle_period: float = 0.0
    movable: bool = False
    # The disks that name one policy have the same rates, and share them.
    aggregated_policy: str = ""
    reservation: int = 0
    limit: int = 0
    bandwidth: int = 0
    weight: int = 100


# Sized for five servers of 2,000 units/s. Reserved disks have the lowest weight, so that their
# share of the surplus cannot hide a missed reservation.
DISKS = (
    Disk("overlap", 640, 40, queue_depth=16, request_rate=200, zero_fraction=0.2),
    Disk("reconnect", 1024, 40, request_rate=150, zero_fraction=0.1, reconnect_period=1),
    Disk("moved", 1024, 40, request_rate=150, zero_fraction=0.1, movable=True),
    Disk("wide", 4096, 700, alignment=7, queue_depth=4, request_rate=10, zero_fraction=0.3),
    Disk("cold", 128 * SECTORS_PER_MIB, 128, alignment=32, request_rate=20, zero_fraction=0.1),
    Disk("limited", 8192, 48, alignment=3, zero_fraction=0.2, limit=200),
    Disk("limited-moved", 2048, 48, alignment=3, limit=150, movable=True),
    Disk("capped", 8192, 256, alignment=8, queue_depth=4, bandwidth=1 << 20),
    Disk("reserved-large", 65536, 128, 32, 32, read_fraction=0.7, reservation=1500, weight=1),
    Disk("reserved-small", 32768, 16, 8, 32, reservation=300, weight=1),
    Disk("reserved-limited", 32768, 64, 16, 32, reservation=300, limit=400),
    Disk("reserved-paced", 32768, 16, 8, 64, request_rate=150, reservation=200, weight=1),
    Disk("storm-read", 64 * SECTORS_PER_MIB, 1024, 128, read_fraction=0.9),
    Disk("storm-write", 64 * SECTORS_PER_MIB, 512, 128, 16, read_fraction=0.2),
    Disk("tenant-moved", 2048, 16, limit=200, aggregated_policy="tenant", movable=True),
    Disk("tenant-periodic", 2048, 16, limit=200, aggregated_policy="tenant", idle_period=3.5),
)
# The snapshots of these disks are read every few seconds.
SNAPSHOT_DISKS = tuple(disk for disk in DISKS if disk.sector_count <= 4 * SECTORS_PER_MIB)
SNAPSHOT_SEPARATOR = "@"
CLONE_SEPARATOR = "--"


def find_origin(export_name: str) -> Disk | None:
    """Returns the disk of a snapshot or clone, and None for any other name."""
    for disk in SNAPSHOT_DISKS:
        if export_name.startswith((disk.name + SNAPSHOT_SEPARATOR, disk.name + CLONE_SEPARATOR)):
            return disk
    return None


def get_frozen_sector_count(export_name: str, origin: Disk) -> int:
    """A clone's client writes to its second half."""
    return origin.sector_count // (2 if CLONE_SEPARATOR in export_name else 1)
