"""A local flowdisk cluster in a private network namespace, with one group id per node for packet
filters."""
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from typing import Iterator

from fake_clock import FAKETIME_PRELOAD


class SetupError(Exception):
    pass


def enter_network_namespace():
    """Executes this program again in a new mount namespace, and a new network namespace that has
    only a loopback interface."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get("HISTORY_PARENT_NAMESPACE", namespace) == namespace:
        os.environ["HISTORY_PARENT_NAMESPACE"] = namespace
        if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
            print("set-up failed: expected permission for 'unshare --net'")
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class LocalPool:
    def __init__(self, directory):
        self.directory, self.group_ids, self.devices = directory, {}, {}
        # `cluster ps` fails between an edit of the cluster file and `config generate`.
        self.config_lock = threading.Lock()
        self.has_clock_offsets = False
        self.is_upgraded = False  # True if the release has created the pool.
        self.migrated_count_before_finalization = 0
        # The disks that have had a migration epoch while a store had format 1.
        self.format_1_migrated_ids: set[int] = set()
        self.is_converted = False
        self.released_nodes: set[str] = set()  # They start with FLOWDISK_RELEASED_PROGRAM.
        os.environ["FLOWDISK_CONFIG"] = directory + "/client.toml"

    def run_command(self, *arguments, check=False, timeout=90, is_released=False, **options):
        program = os.environ["FLOWDISK_RELEASED_PROGRAM"] if is_released else "flowdisk"
        command = [program, *map(str, arguments)]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=timeout, **options
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", f"timeout after {timeout} s")
        if check and result.returncode != 0:
            raise SetupError(f"{' '.join(command)}: {result.stderr.strip()}")
        return result

    def control_nodes(self, verb, *arguments, **options):
        return self.run_command("cluster", verb, *arguments, "--dir", self.directory, **options)

    def query_json(self, *arguments, timeout=5):
        result = self.run_command(*arguments, "--json", timeout=timeout)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def list_nodes(self):
        with self.config_lock:
            return json.loads(self.control_nodes("ps", "--json", check=True).stdout)

    def get_group_id(self, node):
        return self.group_ids.setdefault(node, 50000 + len(self.group_ids))

    def start_node(self, node):
        environment = dict(os.environ)
        if self.has_clock_offsets:
            path = f"{self.directory}/{node}.clock"
            if not os.path.exists(path):
                self.set_clock_offset(node, 0)
            environment.update(
                LD_PRELOAD=FAKETIME_PRELOAD,
                FAKETIME_TIMESTAMP_FILE=path,
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                NO_FAKE_STAT="1",
            )
        return self.control_nodes(
            "start",
            node,
            is_released=node in self.released_nodes,
            group=self.get_group_id(node),
            env=environment,
        )

    @contextlib.contextmanager
    def suspend_processes(self, nodes: list[str]) -> Iterator[None]:
        """Like `cluster pause`, but precise enough for pauses of milliseconds."""
        process_ids = [node["pid"] for node in self.list_nodes() if node["name"] in nodes]
        for process_id in filter(None, process_ids):
            os.kill(process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            for process_id in filter(None, process_ids):
                os.kill(process_id, signal.SIGCONT)

    def set_clock_offset(self, node, seconds):
        """Steps the calendar clock of `node`, if it was started with `has_clock_offsets`."""
        with tempfile.NamedTemporaryFile("w", dir=self.directory, delete=False) as file:
            file.write(f"{seconds:+d}\n")
        os.replace(file.name, f"{self.directory}/{node}.clock")

    def read_config(self):
        with open(self.directory + "/cluster.toml", "rb") as file:
            return tomllib.load(file)

    def list_ports(self, node):
        config, ports = self.read_config(), []
        for entry in (
            entry
            for role in ("etcd", "managers", "servers", "coordinators")
            for entry in config.get(role, [])
        ):
            if entry["name"] == node:
                addresses = (
                    entry["address"] if isinstance(entry["address"], list) else [entry["address"]]
                )
                ports += [int(address.split(":")[1]) for address in addresses]
        return ports

    def get_device_path(self, server):
        return f"{self.directory}/state/{server}/device"

    def get_storage_path(self, server: str) -> str:
        """Returns the regular file that has the data of `server`, also behind a VolatileDevice."""
        return self.get_device_path(server) + ".backing" * (server in self.devices)

    def erase_device(self, server: str) -> None:
        path = self.get_storage_path(server)
        size = os.path.getsize(path)
        os.truncate(path, 0)
        os.truncate(path, size)

    def wait_until_redundant(self, timeout, should_abort=lambda: False, stable_seconds=2):
        """Returns whether all servers were up and all groups had two copies for `stable_seconds`,
        within `timeout` seconds."""
        deadline, first_success = time.monotonic() + timeout, None
        while time.monotonic() < deadline and not should_abort():
            status = self.query_json("status")
            if (
                status
                and status["servers_up"] == status["server_count"]
                and not (status["degraded_groups"] or status["unavailable_groups"])
            ):
                first_success = first_success or time.monotonic()
                if time.monotonic() - first_success >= stable_seconds:
                    return True
            else:
                first_success = None
            time.sleep(0.5)
        return False
