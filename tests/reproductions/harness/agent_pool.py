"""A private local cluster and a minimal NBD client for the reproduction scripts."""

import argparse
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

READ, WRITE, DISCONNECT, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 2, 3, 4, 6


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

    def control(self, action, *arguments, check=True):
        return self.run("cluster", action, *arguments, "--dir", self.directory, check=check)

    def list_nodes(self):
        return {n["name"]: n for n in self.run_json("cluster", "ps", "--dir", self.directory)}

    def attach_disk(self, name, host, *arguments):
        """Returns the path of the NBD socket."""
        uri = self.run("disk", "attach", name, "--host", host, *arguments).stdout.strip()
        return urllib.parse.unquote(uri.partition("?socket=")[2])


class NbdClient:
    """Uses simple replies. Socket errors and timeouts raise OSError."""

    def __init__(self, path, timeout=60):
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
        self.read_lengths = {}
        self.last_cookie = 0

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(length - len(data))
            if not part:
                raise ConnectionResetError("the agent closed the connection")
            data += part
        return bytes(data)

    def send_request(self, command, offset, length, data=b""):
        self.last_cookie += 1
        self.read_lengths[self.last_cookie] = length if command == READ else 0
        header = struct.pack(">IHHQQI", 0x25609513, 0, command, self.last_cookie, offset, length)
        self.socket.sendall(header + data)
        return self.last_cookie

    def receive_reply(self):
        """Returns (cookie, errno, data)."""
        _, error, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
        length = self.read_lengths.pop(cookie)
        return cookie, error, b"" if error else self.receive_bytes(length)

    def execute_request(self, command, offset, length, data=b""):
        """Returns (errno, data)."""
        self.send_request(command, offset, length, data)
        return self.receive_reply()[1:]

    def read_data(self, offset, length):
        error, data = self.execute_request(READ, offset, length)
        if error:
            raise RuntimeError(f"read at offset {offset} failed with errno {error}")
        return data

    def write_data(self, offset, data):
        error, _ = self.execute_request(WRITE, offset, len(data), data)
        if error:
            raise RuntimeError(f"write at offset {offset} failed with errno {error}")

    def close(self):
        self.socket.close()


def connect_with_retries(path, retry_seconds=60, timeout=60):
    deadline = time.monotonic() + retry_seconds
    while True:
        try:
            return NbdClient(path, timeout)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout} s: {description}")
        time.sleep(0.1)
    return result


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
