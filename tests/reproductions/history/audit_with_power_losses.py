#!/usr/bin/env -S OPENBLAS_NUM_THREADS=1 /usr/bin/python3
"""Runs the audit of docs/audit.md, with a power loss for each kill of a server and a planned
restart for each stop of one. Needs root and fusepy. Exits with 1 if a promise is broken."""
import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3]))

from audit.client import PROTOCOLS, ClientOptions  # noqa: E402
from audit.faults import FAULT_NAMES  # noqa: E402
from audit.local_run import record_local_run  # noqa: E402
from audit.pool import Pool  # noqa: E402
from audit.report import check_record, format_report  # noqa: E402
from audit.vhost_user_transport import LIBRARY_NAME  # noqa: E402
from history_pool import enter_network_namespace  # noqa: E402
from volatile_device import POWERED_OFF, VolatileDevice  # noqa: E402

DEVICES: dict[str, VolatileDevice] = {}


class VolatilePool(Pool):
    def run_command(self, *arguments: object) -> str:
        verb = arguments[1] if arguments[0] == "cluster" else None
        servers = [name for name in DEVICES if name in arguments]
        if verb == "up":
            return self.start_on_volatile_devices(arguments)
        if verb == "stop" and servers:
            return super().run_command(*arguments, "--planned")
        if verb not in ("kill", "wipe") or not servers:
            return super().run_command(*arguments)
        for server in servers:
            DEVICES[server].state.value = POWERED_OFF
        output = super().run_command("cluster", "kill", *arguments[2:])
        for server in servers:
            DEVICES[server].discard_unsynchronized_writes()
            if verb == "wipe":
                DEVICES[server].erase_contents()
        return output

    def start_on_volatile_devices(self, up_arguments: tuple[object, ...]) -> str:
        directory = self.client_config.parent
        super().run_command(*up_arguments)
        super().run_command("cluster", "down", "--dir", directory)
        for path in sorted(directory.glob("state/server-*/device")):
            DEVICES[path.parent.name] = VolatileDevice(str(path))
        return super().run_command(*up_arguments)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300, help="seconds of faults")
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, default=list(FAULT_NAMES))
    parser.add_argument("--output-directory", type=Path, help="keeps the record there")
    options = parser.parse_args()
    enter_network_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    build_directory = Path(os.environ["FLOWDISK_SOURCE"], "build/release")
    with tempfile.TemporaryDirectory() as root:
        directory = options.output_directory or Path(root, "record")
        try:
            record_local_run(
                build_directory / "flowdisk",
                ClientOptions(tuple(PROTOCOLS), build_directory / LIBRARY_NAME),
                directory,
                options.faults,
                options.duration,
                options.seed,
                time_scale=1,
                pool_type=VolatilePool,
            )
        finally:
            for device in DEVICES.values():
                device.close()
        report = check_record(directory)
    print(format_report(report))
    lost_sector_count = sum(device.lost_sector_count.value for device in DEVICES.values())
    print(f"the power losses discarded {lost_sector_count} unsynchronized sectors")
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
