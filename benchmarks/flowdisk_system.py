"""A local flowdisk cluster, by default without the device model."""

import argparse
import contextlib
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from storage_system import (
    DISK_BYTES,
    DISK_COUNT,
    SERVER_BYTES,
    SERVER_COUNT,
    StorageSystem,
    allocate_files,
    run_command,
)

DEFAULT_PROGRAM = Path(__file__).resolve().parents[1] / "build/release/flowdisk"


@dataclass(kw_only=True)
class FlowdiskSystem(StorageSystem):
    command: list[str]
    directory: Path

    def run_client(self, *arguments: object, input_text: str = "") -> str:
        config = f"--config={self.directory}/client.toml"
        return run_command(*self.command, *arguments, config, input_text=input_text)

    def control_cluster(self, *arguments: object) -> str:
        return run_command(*self.command, "cluster", *arguments, f"--dir={self.directory}")

    def get_status(self) -> Any:
        return json.loads(self.run_client("status", "--json"))

    def attach_disk(self, name: str, host_index: int = 0, *options: str) -> str:
        """Returns the NBD URI, unless `options` select another protocol."""
        host = f"--host=host-{host_index}"
        return self.run_client("disk", "attach", name, host, *options).strip()


def parse_options(options: list[str]) -> tuple[argparse.Namespace, list[str]]:
    """The remaining options belong to `flowdisk cluster up`."""
    parser = argparse.ArgumentParser(prog="flowdisk", allow_abbrev=False)
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    parser.add_argument("--env", action="append", default=[], help="NAME=VALUE for every node")
    parser.add_argument("--servers", type=int, default=SERVER_COUNT)
    parser.add_argument("--server-size", default=SERVER_BYTES)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--server-iops", default=0)
    parser.add_argument("--reservation", default=0)
    parser.add_argument("--limit", default=0)
    parser.add_argument("--redirect", action="store_true", help="cuts every direct path")
    parser.add_argument("--vhost-user", action="store_true", help="instead of NBD")
    return parser.parse_known_args(options)


@contextlib.contextmanager
def start_flowdisk(directory: Path, options: list[str]) -> Iterator[FlowdiskSystem]:
    settings, up_options = parse_options(options)
    system = FlowdiskSystem(
        [], {}, command=["env", *settings.env, settings.program], directory=directory
    )
    up_options += [f"--servers={settings.servers}", f"--hosts={settings.hosts}"]
    up_options += [f"--server-iops={settings.server_iops}"]
    system.control_cluster("up", f"--server-size={settings.server_size}", *up_options)
    try:
        system.control_cluster("down")
        allocate_files(directory.glob("state/*/device"))
        system.control_cluster("up")
        policy = [f"--reservation={settings.reservation}", f"--limit={settings.limit}"]
        for index in range(DISK_COUNT):
            name, host_index = f"disk-{index}", index % settings.hosts
            system.run_client("disk", "create", name, f"--size={DISK_BYTES}", *policy)
            if settings.vhost_user:
                socket = system.attach_disk(name, host_index, "--protocol=vhost-user")
                system.vhost_sockets.append(socket)
            else:
                uri = system.attach_disk(name, host_index)
                system.disk_options.append({"ioengine": "nbd", "uri": uri})
        for node in json.loads(system.control_cluster("ps", "--json")):
            system.process_ids.setdefault(node["role"], []).append(node["pid"])
            if settings.redirect and node["role"] == "host":
                system.control_cluster("cut-path", node["name"], "--path=all", "--mode=reset")
        yield system
    finally:
        system.control_cluster("down")
