"""A private local cluster, a REST client and a minimal NBD client for the reproduction scripts."""

import http.client
import json
import socket
import ssl
import struct
import time
import tomllib
import urllib.parse

import agent_pool

NBD_READ, NBD_WRITE = 0, 1


class Cluster(agent_pool.Cluster):
    @property
    def backup_path(self):
        return self.root / "metadata.json"

    def call_api(self, method, path, body):
        result = self.run("api", method, path, "--data", "-", input_text=json.dumps(body))
        return json.loads(result.stdout)

    def list_names(self, role, option):
        return [f"{role}-{index}" for index in range(self.options[option])]

    def get_status(self):
        return self.run_json("status")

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
