"""A pool that is deployed as docs/deployment.md describes, on loopback addresses.

Each node runs from its own installed copy of pool/nodes/NAME, so `config generate` changes no
running node's files. A supervisor restarts an exited node after 1 s, as the systemd unit does."""

import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

SECTIONS = ("etcd", "managers", "coordinators", "servers", "hosts", "clients")
START_TIME = time.monotonic()


class SetupError(Exception):
    pass


def log_message(text):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {text}", flush=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true result of predicate(), or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def format_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{k} = {format_value(v)}" for k, v in value.items()) + " }"
    return json.dumps(value)


class Deployment:
    def __init__(
        self,
        etcd=1,
        managers=1,
        coordinators=0,
        servers=3,
        hosts=1,
        program=None,
        server_size="256M",
        settings=None,
        pool_settings=None,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="fd-"))
        self.program = program or shutil.which("flowdisk")
        self.network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
        self.address_count = 0
        self.server_size = server_size
        self.settings = {
            "state_directory": f"{self.root}/state/{{name}}",
            "socket_directory": f"{self.root}/run/{{name}}",
            "io_threads": 0,
            **(settings or {}),
        }
        self.pool_settings = {"group_count": 48, **(pool_settings or {})}
        self.sections = {section: {} for section in SECTIONS}
        self.processes, self.launch_options, self.exit_codes = {}, {}, {}
        self.workloads = []
        self.lock = threading.RLock()
        self.is_closed = False
        self.output_directory = self.root / "pool"
        (self.root / "logs").mkdir()
        for section, count in zip(SECTIONS, (etcd, managers, coordinators, servers, hosts)):
            for index in range(count):
                self.add_node(section, f"{section.removesuffix('s')}-{index}")
        threading.Thread(target=self.supervise_nodes, daemon=True).start()

    def allocate_address(self):
        self.address_count += 1
        return f"{self.network}.{self.address_count}"

    def add_node(self, section, name, **keys):
        entry = {} if section in ("hosts", "clients") else {"address": self.allocate_address()}
        if section == "servers":
            entry["size"] = self.server_size
        self.sections[section][name] = {**entry, **keys}

    def list_names(self, *sections):
        return [name for section in sections or SECTIONS[:-1] for name in self.sections[section]]

    def generate_files(self, *options, check=True):
        """Writes cluster.toml and runs `config generate`."""
        lines = [f"{key} = {format_value(value)}" for key, value in self.settings.items()]
        lines += ["[pool]"] + [f"{k} = {format_value(v)}" for k, v in self.pool_settings.items()]
        for section, nodes in self.sections.items():
            for name, keys in nodes.items():
                lines += [f"[[{section}]]", f'name = "{name}"']
                lines += [f"{key} = {format_value(value)}" for key, value in keys.items()]
        (self.root / "cluster.toml").write_text("\n".join(lines) + "\n")
        return self.run_command(
            "config",
            "generate",
            self.root / "cluster.toml",
            "--output",
            self.output_directory,
            *options,
            check=check,
        )

    def run_command(self, *arguments, check=True, timeout_seconds=120, program=None, config=None):
        environment = {
            **os.environ,
            "FLOWDISK_CONFIG": str(config or self.output_directory / "client.toml"),
        }
        command = [str(program or self.program), *map(str, arguments)]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, env=environment, timeout=timeout_seconds
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", "timeout")
        if check and result.returncode != 0:
            raise SetupError(f"{command}: {result.stdout}{result.stderr}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_installed_directory(self, name):
        return self.root / "installed" / name

    def get_state_directory(self, name):
        return self.root / "state" / name

    def install_files(self, *names):
        for name in names:
            shutil.copytree(
                self.output_directory / "nodes" / name,
                self.get_installed_directory(name),
                dirs_exist_ok=True,
            )

    def spawn_process(self, name):
        program, environment = self.launch_options[name]
        with open(self.root / "logs" / f"{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [program, "node", "--config", self.get_installed_directory(name) / "node.toml"],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **environment},
            )

    def start_node(self, name, program=None, environment=None):
        """Returns when the node has sent READY=1, as `systemctl start` does."""
        notify_path = self.root / f"notify-{name}"
        notify_path.unlink(missing_ok=True)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notify_socket:
            notify_socket.bind(str(notify_path))
            notify_socket.settimeout(30)
            with self.lock:
                self.launch_options[name] = (
                    program or self.program,
                    {**(environment or {}), "NOTIFY_SOCKET": str(notify_path)},
                )
                self.spawn_process(name)
            if (program or self.program) != shutil.which("flowdisk"):
                return  # The earlier releases send no notification.
            try:
                notify_socket.recv(100)
            except TimeoutError:
                raise SetupError(f"{name} sent no READY=1: {self.read_log(name, 3)}") from None

    def stop_node(self, name, signal_number=signal.SIGTERM):
        with self.lock:
            process = self.processes.pop(name, None)
        if process is not None:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                log_message(f"{name} ignored signal {signal_number} for 15 s")
                process.kill()
                process.wait()

    def restart_node(self, name, **options):
        self.stop_node(name)
        self.start_node(name, **options)

    def supervise_nodes(self):
        exit_times = {}
        while not self.is_closed:
            time.sleep(0.1)
            with self.lock:
                for name, process in list(self.processes.items()):
                    if process.poll() is None or self.is_closed:
                        continue
                    if process not in exit_times:
                        exit_times[process] = time.monotonic()
                        self.exit_codes.setdefault(name, []).append(process.returncode)
                    elif time.monotonic() > exit_times[process] + 1:
                        self.spawn_process(name)

    def read_log(self, name, line_count=None):
        lines = (self.root / "logs" / f"{name}.log").read_text(errors="replace").splitlines()
        return "\n".join([line[:400] for line in lines[-line_count:]] if line_count else lines)

    def wait_until_ready(self, timeout_seconds=90, check=True):
        return self.run_command(
            "wait", "--timeout", timeout_seconds, check=check, timeout_seconds=timeout_seconds + 30
        )

    def start_pool(self):
        self.generate_files()
        self.install_files(*self.list_names())
        for name in self.list_names("etcd"):
            self.run_command(
                "etcd", "bootstrap", "--config", self.get_installed_directory(name) / "node.toml"
            )
        for name in self.list_names():
            self.start_node(name)
        self.wait_until_ready()
        log_message("the pool is ready")

    def create_attached_disk(self, name, host="host-0", size="64M", options=()):
        """Returns the path of the NBD socket."""
        self.run_command("disk", "create", name, "--size", size, *options)
        uri = self.run_command("disk", "attach", name, "--host", host).stdout.strip()
        return uri.partition("?socket=")[2]

    def start_workload(self, socket_path, **options):
        self.workloads.append(Workload(socket_path, **options))
        return self.workloads[-1]

    def call_etcd(self, member, path, body=None, credentials=None):
        """Returns the decoded reply of the member's JSON gateway, or {"error": text}."""
        credentials = Path(credentials or self.output_directory / "clients/admin")
        address = self.sections["etcd"].get(member, {"address": member})["address"]
        result = subprocess.run(
            [
                "curl",
                "-sS",
                "--noproxy",
                "*",
                "-m",
                "4",
                "--cacert",
                credentials / "etcd-ca.crt",
                "--cert",
                credentials / "etcd.crt",
                "--key",
                credentials / "identity.key",
                "-d",
                json.dumps(body or {}),
                f"https://{address if ':' in address else address + ':7379'}{path}",
            ],
            capture_output=True,
            text=True,
        )
        try:
            return json.loads(result.stdout)
        except ValueError:
            return {"error": (result.stderr or result.stdout).strip()}

    def has_quorum(self, member):
        return "header" in self.call_etcd(member, "/v3/kv/range", {"key": "AA=="})

    def list_etcd_members(self, member):
        reply = self.call_etcd(member, "/v3/cluster/member/list")
        return sorted(entry.get("name", "(not started)") for entry in reply.get("members", []))

    def close(self):
        for workload in self.workloads:
            workload.is_stopping = workload.is_aborted = True
        with self.lock:
            self.is_closed = True
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)
        if target := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.root / "logs", target, dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)


class NbdConnection:
    READ, WRITE, TRIM, ZERO = 0, 1, 4, 6

    def __init__(self, socket_path, timeout_seconds=None):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout_seconds)
        self.socket.connect(socket_path)
        self.receive_bytes(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        self.receive_bytes(10)

    def receive_bytes(self, byte_count):
        data = bytearray()
        while len(data) < byte_count:
            chunk = self.socket.recv(byte_count - len(data))
            if not chunk:
                raise ConnectionResetError("end of stream")
            data += chunk
        return data

    def send_request(self, cookie, command, offset, length, data=b""):
        self.socket.sendall(
            struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length) + data
        )

    def receive_reply(self):
        """Returns (error, cookie)."""
        return struct.unpack(">IIQ", self.receive_bytes(16))[1:]

    def execute_request(self, command, offset, length, data=b""):
        self.send_request(0, command, offset, length, data)
        if error := self.receive_reply()[0]:
            raise OSError(error, os.strerror(error))
        return self.receive_bytes(length) if command == self.READ else None


class Workload:
    """Issues reads, writes, trims and write-zeroes, and compares each read with a model.

    Requests in flight do not overlap. They are sent again after a reconnection."""

    def __init__(self, socket_path, byte_count=16 << 20, depth=4, interval_seconds=0.004):
        self.socket_path, self.depth, self.interval_seconds = socket_path, depth, interval_seconds
        self.expected = bytearray(os.urandom(byte_count))
        connection = NbdConnection(socket_path, 60)
        for offset in range(0, byte_count, 1 << 20):
            connection.execute_request(
                connection.WRITE, offset, 1 << 20, self.expected[offset : offset + (1 << 20)]
            )
        connection.socket.close()
        self.failures, self.completion_count = [], 0
        self.last_completion_time, self.longest_stall = time.monotonic(), 0
        self.is_stopping = self.is_aborted = False
        self.thread = threading.Thread(target=self.issue_requests, daemon=True)
        self.thread.start()

    def take_longest_stall(self):
        """Returns the longest time without a completion since the previous call, in seconds."""
        stall, self.longest_stall = self.longest_stall, 0
        return max(stall, time.monotonic() - self.last_completion_time)

    def create_request(self, pending):
        while True:
            length = 512 * random.choice((1, 3, 8, 8, 16, 16, 40, 130))
            offset = 512 * random.randrange((len(self.expected) - length) // 512)
            if all(offset + length <= o or o + n <= offset for _, o, n, _ in pending.values()):
                command = random.choices((0, 1, 4, 6), (45, 49, 3, 3))[0]
                return command, offset, length, os.urandom(length) if command == 1 else b""

    def issue_requests(self):
        pending, cookie = {}, 0
        while not self.is_aborted:
            try:
                connection = NbdConnection(self.socket_path)
                for key, request in pending.items():
                    connection.send_request(key, *request)
                while pending or not self.is_stopping:
                    while len(pending) < self.depth and not self.is_stopping:
                        cookie += 1
                        pending[cookie] = self.create_request(pending)
                        connection.send_request(cookie, *pending[cookie])
                    error, key = connection.receive_reply()
                    command, offset, length, data = pending[key]
                    if error:
                        # A failed write may be partly applied, so the request is repeated.
                        self.failures.append(f"command {command} at {offset}: error {error}")
                        time.sleep(0.1)
                        connection.send_request(key, *pending[key])
                        continue
                    if command == 0:
                        if (
                            connection.receive_bytes(length)
                            != self.expected[offset : offset + length]
                        ):
                            self.failures.append(f"wrong data in {length} bytes at {offset}")
                    else:
                        self.expected[offset : offset + length] = data or bytes(length)
                    del pending[key]
                    now = time.monotonic()
                    self.longest_stall = max(self.longest_stall, now - self.last_completion_time)
                    self.last_completion_time = now
                    self.completion_count += 1
                    time.sleep(self.interval_seconds)
                connection.socket.close()
                return
            except OSError:
                time.sleep(0.1)

    def stop_requests(self, timeout_seconds=30):
        self.is_stopping = True
        self.thread.join(timeout_seconds)
        return not self.thread.is_alive()

    def count_wrong_sectors(self, socket_path=None, timeout_seconds=30):
        connection = NbdConnection(socket_path or self.socket_path, timeout_seconds)
        wrong_count = 0
        for offset in range(0, len(self.expected), 1 << 20):
            data = connection.execute_request(connection.READ, offset, 1 << 20)
            if data != self.expected[offset : offset + (1 << 20)]:
                wrong_count += sum(
                    data[i : i + 512] != self.expected[offset + i : offset + i + 512]
                    for i in range(0, 1 << 20, 512)
                )
        connection.socket.close()
        return wrong_count


def run_script(scenario, **deployment_options):
    """Runs scenario(deployment, is_control), which returns (is_bug_shown, summary), and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    deployment = Deployment(**deployment_options)
    try:
        is_bug_shown, summary = scenario(deployment, "--control" in sys.argv)
        exit_code = int(is_bug_shown)
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"expected a working set-up, got: {error}".splitlines()[0]
    finally:
        deployment.close()
    print(summary, flush=True)
    sys.exit(exit_code)
