"""A private local cluster, a REST client and a minimal NBD client for the reproduction scripts."""

import argparse
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.parse
from pathlib import Path

NBD_READ, NBD_WRITE = 0, 1


class Cluster:
    """Context manager. Keyword arguments become options of `flowdisk cluster up`."""

    def __init__(self, *extra_arguments, **options):
        defaults = dict(servers=3, hosts=2, coordinators=1, managers=1, etcd=1, server_size="512M")
        self.options = defaults | options
        self.arguments = [
            f"--{name.replace('_', '-')}={value}" for name, value in self.options.items()
        ] + list(extra_arguments)

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="pool-"))
        self.directory = self.root / "pool"
        self.backup_path = self.root / "metadata.json"
        self.environment = os.environ | {"FLOWDISK_CONFIG": str(self.directory / "client.toml")}
        try:
            self.control("up", *self.arguments)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.control("down", check=False)
        if log_directory := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *arguments, check=True, input_text=None):
        command = ["flowdisk", *map(str, arguments)]
        result = subprocess.run(
            command,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=200,
            input=input_text,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stdout}{result.stderr}")
        return result

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def call_api(self, method, path, body):
        result = self.run("api", method, path, "--data", "-", input_text=json.dumps(body))
        return json.loads(result.stdout)

    def control(self, action, *arguments, check=True):
        return self.run("cluster", action, *arguments, "--dir", self.directory, check=check)

    def list_names(self, role, option):
        return [f"{role}-{index}" for index in range(self.options[option])]

    def get_status(self):
        return self.run_json("status")

    def attach_disk(self, name, host, *arguments):
        """Returns the path of the NBD socket."""
        return parse_socket_path(
            self.run("disk", "attach", name, "--host", host, *arguments).stdout
        )

    def back_up_metadata(self):
        self.run("metadata", "backup", self.backup_path)

    def erase_etcd(self):
        """Steps 1 and 2 of the documented restore."""
        members = self.list_names("etcd", "etcd")
        self.control("stop", *self.list_names("manager", "managers"))
        self.control("wipe", *members)
        for member in members:
            self.run("etcd", "bootstrap", "--config", self.directory / f"nodes/{member}/node.toml")
        self.control("start", *members)

    def start_managers(self):
        self.control("start", *self.list_names("manager", "managers"))

    def restore_metadata(self):
        """Steps 1 to 4 of the documented restore, followed by `flowdisk wait`."""
        self.erase_etcd()
        self.run("metadata", "restore", self.backup_path)
        self.start_managers()
        self.run("wait", "--timeout", 60)


class ApiConnection:
    """A persistent HTTPS connection to one manager, with the admin's certificate."""

    def __init__(self, cluster, url=None):
        config = tomllib.loads((cluster.directory / "client.toml").read_text())
        credentials = cluster.directory / config["credentials_directory"]
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        address = urllib.parse.urlparse(url or cluster.get_status()["dashboard_url"])
        self.connection = http.client.HTTPSConnection(
            address.hostname, address.port, context=context, timeout=120
        )

    def send_request(self, method, path, body=None):
        """Returns (HTTP status, parsed body)."""
        self.connection.request(method, path, None if body is None else json.dumps(body))
        response = self.connection.getresponse()
        return response.status, json.loads(response.read())


class NbdClient:
    """Uses simple replies. Socket errors, timeouts and NBD errors raise OSError."""

    def __init__(self, path, timeout=30):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout)
        try:
            self.socket.connect(path)
            self.receive_bytes(18)
            self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
            self.size, _ = struct.unpack(">QH", self.receive_bytes(10))
        except OSError:
            self.socket.close()
            raise

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(length - len(data))
            if not part:
                raise ConnectionResetError("the agent closed the connection")
            data += part
        return bytes(data)

    def execute_request(self, command, offset, length, data=b""):
        self.socket.sendall(
            struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + data
        )
        _, error, _ = struct.unpack(">IIQ", self.receive_bytes(16))
        if error:
            raise OSError(error, f"NBD command {command} at offset {offset} failed")
        return self.receive_bytes(length if command == NBD_READ else 0)

    def read_data(self, offset, length):
        return self.execute_request(NBD_READ, offset, length)

    def write_data(self, offset, data):
        self.execute_request(NBD_WRITE, offset, len(data), data)

    def close(self):
        self.socket.close()


def parse_socket_path(nbd_uri):
    return urllib.parse.unquote(nbd_uri.strip().partition("?socket=")[2])


def poll_until(predicate, timeout, interval=0.1):
    """Returns the first true result of predicate, or its last result after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def wait_until(predicate, description, timeout=60):
    if result := poll_until(predicate, timeout):
        return result
    raise TimeoutError(f"timeout after {timeout} s: {description}")


def can_connect(path):
    try:
        NbdClient(path).close()
        return True
    except OSError:
        return False


def run_main(run_test, description, add_arguments=None):
    """Exits with 1 if run_test(arguments) returns (True, text), 0 for (False, text), else 2."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = run_test(arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"expected a working set-up, got: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(1 if has_bug else 0)
