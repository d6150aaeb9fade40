"""Maps each machine's monotonic clock to the Unix time of one reference machine.

No wall clock is read after the reference starts, so clock steps cannot reach the record.
"""

import socket
import struct
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Times = NDArray[np.float64]

UNIX_OFFSET = time.time() - time.monotonic()
MESSAGE = struct.Struct("!dd")
SAMPLE_PERIOD = 0.2
SAMPLES_PER_ESTIMATE = 100
# Clocks that differ by 50 ppm drift this far between two estimates.
DRIFT_ALLOWANCE = 0.001


def get_reference_time() -> float:
    return time.monotonic() + UNIX_OFFSET


def serve_reference_time(address: tuple[str, int]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            message, peer = server.recvfrom(MESSAGE.size)
            if len(message) == MESSAGE.size:
                server.sendto(MESSAGE.pack(MESSAGE.unpack(message)[0], get_reference_time()), peer)


def sample_reference_time(address: tuple[str, int], host_directory: Path) -> None:
    """Appends lines of local send time, reference time and local receive time."""
    with (
        socket.socket(type=socket.SOCK_DGRAM) as client,
        (host_directory / "clock").open("a", buffering=1) as output,
    ):
        client.settimeout(SAMPLE_PERIOD)
        while True:
            try:
                client.sendto(MESSAGE.pack(time.monotonic(), 0), address)
                while True:
                    send_time, reference_time = MESSAGE.unpack(client.recv(MESSAGE.size))
                    output.write(f"{send_time} {reference_time} {time.monotonic()}\n")
            except TimeoutError:
                continue
            except OSError:
                time.sleep(SAMPLE_PERIOD)


def write_exact_sample(host_directory: Path) -> None:
    """Records the mapping for a recorder that runs on the reference machine."""
    (host_directory / "clock").write_text(f"0 {UNIX_OFFSET} 0\n")


@dataclass(frozen=True)
class ClockMapping:
    local_times: Times
    offsets: Times
    uncertainty: float

    def convert_times(self, times: Times) -> Times:
        return times + np.interp(times, self.local_times, self.offsets)


def load_clock_mapping(host_directory: Path) -> ClockMapping:
    """Interpolates between the samples with the shortest round trips."""
    samples = np.loadtxt(host_directory / "clock", ndmin=2)
    batches = np.array_split(samples, max(1, len(samples) // SAMPLES_PER_ESTIMATE))
    best_samples = np.array([batch[np.argmin(batch[:, 2] - batch[:, 0])] for batch in batches])
    send_times, reference_times, receive_times = best_samples.T
    local_times = (send_times + receive_times) / 2
    error = float((receive_times - send_times).max()) / 2
    uncertainty = error + DRIFT_ALLOWANCE if error else 0.0
    return ClockMapping(local_times, reference_times - local_times, uncertainty)
