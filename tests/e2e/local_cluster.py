"""Drives a local cluster through the flowdisk command and the REST API."""

import contextlib
import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

import nbd

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("FLOWDISK_BUILD", REPOSITORY / "build/release")).resolve()
FLOWDISK = BUILD_DIRECTORY / "flowdisk"
RELEASED_PROGRAM = Path(
    os.environ.get("FLOWDISK_RELEASED_PROGRAM", REPOSITORY / "build/release-0.2.1/flowdisk")
)
COMMAND_TIMEOUT_SECONDS = 180


def wait_until(predicate, description="the condition", timeout_seconds=90):
    """Returns the first true result of predicate()."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout_seconds} s: {description}"
        time.sleep(0.1)
    return result


@contextlib.contextmanager
def connect_nbd(uri):
    """Yields a connected libnbd handle."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    try:
        yield handle
    finally:
        with contextlib.suppress(nbd.Error):
            handle.shutdown()


def connect_tls(cluster, section, key, context, index=0):
    address = cluster.load_cluster_file()[section][index][key]
    host, port = (address[0] if isinstance(address, list) else address).split(":")
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return context.wrap_socket(connection, server_hostname=host)


def get_socket_path(uri):
    return uri.partition("?socket=")[2]


def format_options(options):
    """Converts {"server_iops": 0, "force": True} to ["--server-iops=0", "--force"]."""
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
    ]


def run_program(*arguments, check=True, **options):
    """Returns the CompletedProcess. Other keyword arguments go to subprocess.run."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, **options
    )
    assert not check or result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result


def run_flowdisk(*arguments, check=True, environment=None, program=FLOWDISK, **options):
    """Returns the CompletedProcess. Other keyword arguments become command-line options."""
    return run_program(program, *arguments, *format_options(options), check=check, env=environment)


class Cluster:
    """A directory that `cluster up` or `config generate` wrote."""

    def __init__(self, directory, program=FLOWDISK):
        self.directory = Path(directory)
        self.program = program
        self.client_config = self.directory / "client.toml"
        self.environment = {**os.environ, "FLOWDISK_CONFIG": str(self.client_config)}

    def run(self, *arguments, **options):
        """Example: run("disk", "resize", "a", size="2G", check=False)."""
        return run_flowdisk(
            *arguments, environment=self.environment, program=self.program, **options
        )

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, json=True, **options).stdout)

    def control(self, action, *nodes, **options):
        """Runs `flowdisk cluster ACTION`. Example: control("kill", "server-0")."""
        return self.run("cluster", action, *nodes, dir=self.directory, **options)

    def list_nodes(self, role=None):
        nodes = self.run_json("cluster", "ps", dir=self.directory)
        return [node for node in nodes if role in (None, node["role"])]

    def list_node_names(self, role=None):
        return [node["name"] for node in self.list_nodes(role)]

    def get_status(self):
        return self.run_json("status")

    def wait_until_ready(self):
        """Waits until every node is connected and every group has two complete copies."""
        wait_until(lambda: self.get_status()["ready"], "the pool is ready")

    def wait_for_data_nodes(self):
        """Like `wait_until_ready`, while an etcd member or a manager is down."""

        def are_nodes_ready():
            result = self.run("status", "--json", check=False)
            status = json.loads(result.stdout or "{}")
            return (
                status.get("degraded_groups") == 0
                and status["capacity_device_iops"] > 0
                and all(
                    node["connected"] or node["role"] in ("etcd", "manager")
                    for node in self.run_json("node", "list")
                )
            )

        wait_until(are_nodes_ready, "the servers, coordinators and hosts are ready")

    def attach_disk(self, name, host="host-0", **options):
        """Returns the NBD URI."""
        return self.run("disk", "attach", name, host=host, **options).stdout.strip()

    def create_attached_disk(self, name, size="1G", host="host-0", **policy):
        """Returns the NBD URI."""
        self.run("disk", "create", name, size=size, **policy)
        return self.attach_disk(name, host)

    def get_log_path(self, node):
        return self.directory / "logs" / f"{node}.log"

    @contextlib.contextmanager
    def expect_log_message(self, node, pattern):
        """On exit, waits until the lines that node has logged since the entry match pattern."""
        with self.get_log_path(node).open(errors="replace") as log:
            start_offset = log.seek(0, os.SEEK_END)
            yield

            def search_new_lines():
                log.seek(start_offset)
                return re.search(pattern, log.read())

            wait_until(search_new_lines, f"{node} logs {pattern}")

    def load_cluster_file(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())

    def add_client(self, name, role):
        """Creates the directory clients/NAME."""
        path = self.directory / "cluster.toml"
        path.write_text(f'{path.read_text()}\n[[clients]]\nname = "{name}"\nrole = "{role}"\n')
        self.run("config", "generate", path, output=self.directory)

    def get_state_directory(self, node):
        """A server's store is the file "device" in this directory."""
        return self.directory / "state" / node

    def get_credentials_directory(self, name):
        """name is "admin", "viewer" or a node. Holds ca.crt, identity.crt and identity.key."""
        return self.directory / ("clients" if name in ("admin", "viewer") else "nodes") / name

    def create_tls_context(self, name="admin"):
        credentials = self.get_credentials_directory(name)
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        return context

    def list_manager_urls(self):
        return tomllib.loads(self.client_config.read_text())["managers"]

    def get_leader_url(self):
        return self.list_manager_urls()[int(self.get_status()["leader"].removeprefix("manager-"))]

    def send_request(self, method, path, body=None, url=None, context=None):
        """Returns (HTTP status, body); JSON is decoded. Defaults: the leader, as "admin"."""
        connection = http.client.HTTPSConnection(
            (url or self.get_leader_url()).removeprefix("https://"),
            context=context or self.create_tls_context(),
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        with contextlib.closing(connection):
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read().decode()
            is_json = "json" in response.getheader("Content-Type", "")
            return response.status, json.loads(text) if is_json else text
