#!/usr/bin/python3
"""One slow write of the capacity probe makes a starting server allocate gigabytes (ADMIN-64).

The device of server-0 takes `--delay` seconds for the probe's first write, and is fast otherwise.
--control delays nothing. Needs root and fusepy.
"""

import pathlib
import sys
import time

import psutil
from history_pool import enter_network_namespace
from local_pool import MIB, LocalPool, get_option, run_script

sys.path.append(str(pathlib.Path(__file__).parents[1] / "history"))
from volatile_device import DeviceFileSystem, VolatileDevice  # noqa: E402

PROBE_PATTERN, MAX_MEMORY_BYTES = b"\xa5" * 512, 256 * MIB


def delay_first_probe_write(seconds: float) -> None:
    write_data, delays = DeviceFileSystem.write, [seconds]

    def write_slowly(self: DeviceFileSystem, path: str, data: bytes, *arguments: int) -> int:
        if delays and data.startswith(PROBE_PATTERN):
            time.sleep(delays.pop())
        return int(write_data(self, path, data, *arguments))

    DeviceFileSystem.write = write_slowly


def main(is_control: bool) -> tuple[bool, str]:
    delay = 0 if is_control else get_option("--delay", 8.0)
    delay_first_probe_write(delay)
    with LocalPool(server_iops=0, server_size="64M") as pool:
        pool.control("kill", "server-0")
        pool.cleanup_actions.append(VolatileDevice(str(pool.get_device_path("server-0"))).close)
        pool.control("start", "server-0")
        server, peak_bytes = psutil.Process(pool.get_process_ids()["server-0"]), 0
        deadline = time.monotonic() + delay + 6
        while time.monotonic() < deadline and peak_bytes <= 4 * MAX_MEMORY_BYTES:
            peak_bytes = max(peak_bytes, server.memory_info().rss)
            time.sleep(0.05)
        pool.control("kill", "server-0")
        summary = f"expected at most {MAX_MEMORY_BYTES // MIB} MiB, got {peak_bytes // MIB} MiB"
        return peak_bytes > MAX_MEMORY_BYTES, summary


enter_network_namespace()
run_script(main)
