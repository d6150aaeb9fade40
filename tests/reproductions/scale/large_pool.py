"""A local pool with thousands of disks: a REST client, bulk set-up and verified writers."""

import concurrent.futures
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import struct
import subprocess
import threading
import time
import tomllib
import urllib.parse

import nbd
import psutil
from local_pool import BLOCK_BYTES, LocalPool, SetupError, connect_nbd

START_TIME = time.monotonic()


def log(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


class ApiError(Exception):
    def __init__(self, status, body):
        super().__init__(f"HTTP {status}: {body[:300]}")
        self.status = status


class LargePool(LocalPool):
    def __init__(self, *settings, **options):
        defaults = dict(servers=4, hosts=8, server_iops=0, server_size="1G")
        super().__init__(*settings, **(defaults | options))
        self.hosts = [f"host-{index}" for index in range((defaults | options)["hosts"])]
        self.thread_state = threading.local()
        self.manager_index = 0

    def connect_api(self, timeout):
        urls = tomllib.loads((self.directory / "client.toml").read_text())["managers"]
        credentials = self.directory / "clients" / "admin"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.check_hostname = False
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        address = urllib.parse.urlparse(urls[self.manager_index % len(urls)])
        return http.client.HTTPSConnection(
            address.hostname, address.port, context=context, timeout=timeout
        )

    def call_api(self, method, path, body=None, timeout=180, leader_timeout=60):
        """Repeats a request only if it was not sent, or was refused without a change."""
        deadline = time.monotonic() + leader_timeout
        while True:
            connection = getattr(self.thread_state, "connection", None)
            self.thread_state.connection = None
            if connection and time.monotonic() - self.thread_state.last_use_time > 2:
                connection = None
            try:
                if connection is None:
                    connection = self.connect_api(timeout)
                    connection.connect()
            except OSError as error:
                failure = error
            else:
                connection.request(
                    method,
                    path,
                    None if body is None else json.dumps(body),
                    {"Content-Type": "application/json"},
                )
                response = connection.getresponse()
                text = response.read().decode()
                failure = ApiError(response.status, text)
                if response.status != 421 and '"overloaded"' not in text[:200]:
                    self.thread_state.connection = connection
                    self.thread_state.last_use_time = time.monotonic()
                    if response.status >= 300:
                        raise failure
                    return json.loads(text) if text.startswith(("{", "[")) else text
            if time.monotonic() > deadline:
                raise failure
            self.manager_index += 1
            time.sleep(0.1)

    def list_items(self, path):
        items, cursor = [], None
        while True:
            query = "limit=5000" + (f"&after={urllib.parse.quote(str(cursor))}" if cursor else "")
            page = self.call_api("GET", f"{path}{'&' if '?' in path else '?'}{query}")
            items += page["items"]
            if not (cursor := page.get("next")):
                return items

    def create_disks(self, names, size_bytes=1 << 30, **fields):
        disks = [{"name": name, "size_bytes": size_bytes, **fields} for name in names]
        for start in range(0, len(disks), 20000):
            self.call_api("POST", "/v1/bulk/create", {"disks": disks[start : start + 20000]})

    def attach_disks(self, names, hosts=None):
        """Returns {name: NBD URI}."""
        hosts = hosts or self.hosts
        attachments = [
            {"disk": name, "host": hosts[index % len(hosts)]} for index, name in enumerate(names)
        ]
        items = self.call_api("POST", "/v1/bulk/attach", {"attachments": attachments})["items"]
        return {name: item["nbd_uri"] for name, item in zip(names, items)}

    def create_snapshots(self, disk_names, snapshot_name):
        snapshots = [f"{name}@{snapshot_name}" for name in disk_names]
        return self.call_api("POST", "/v1/snapshots", {"snapshots": snapshots})

    def get_usage(self):
        """Returns {role: (CPU seconds of all its nodes, the largest resident size in MiB)}."""
        usage = {}
        for name, process_id in self.get_process_ids().items():
            try:
                process = psutil.Process(process_id)
                processes = [process, *process.children()]
                seconds = sum(sum(member.cpu_times()[:2]) for member in processes)
                resident_mib = max(member.memory_info().rss for member in processes) >> 20
            except psutil.Error:
                continue
            role = "server" if name in self.servers else name.split("-")[0]
            total, largest = usage.get(role, (0, 0))
            usage[role] = (round(total + seconds, 1), max(largest, resident_mib))
        return usage


def map_in_threads(function, items, thread_count=8):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def create_labelled_block(label):
    return f"<{label}>".encode().ljust(64, b".") * (BLOCK_BYTES // 64)


def write_labels(uris, version, offset=0):
    def write_label(name):
        handle = connect_nbd(uris[name])
        handle.pwrite(create_labelled_block(f"{name} {version}"), offset)
        handle.shutdown()

    map_in_threads(write_label, list(uris))


def find_wrong_labels(uris, version, offset=0):
    """Returns [(name, first bytes)] of the disks that do not hold their label of `version`."""

    def check_label(name):
        handle = connect_nbd(uris[name])
        data = bytes(handle.pread(BLOCK_BYTES, offset))
        handle.shutdown()
        return None if data == create_labelled_block(f"{name} {version}") else (name, data[:32])

    return [result for result in map_in_threads(check_label, list(uris)) if result]


class VerifiedWriter(threading.Thread):
    """Writes and verifies random blocks, one request at a time, and records each latency."""

    def __init__(self, uri, interval=0.02, block_count=512):
        super().__init__(daemon=True)
        self.handle = connect_nbd(uri)
        self.interval = interval
        self.block_count = block_count
        self.versions = {}
        self.errors = []
        self.longest_latency = 0
        self.request_start_time = None
        self.is_stopped = False
        self.start()

    def measure_request(self, function, *arguments):
        self.request_start_time = time.monotonic()
        result = function(*arguments)
        latency = time.monotonic() - self.request_start_time
        self.longest_latency = max(self.longest_latency, latency)
        self.request_start_time = None
        return result

    def run(self):
        sequence = 0
        try:
            while not self.is_stopped:
                sequence += 1
                offset = (1 + random.randrange(self.block_count)) * 65536
                block = struct.pack("<QQ", offset, sequence) * (BLOCK_BYTES // 16)
                self.measure_request(self.handle.pwrite, block, offset)
                self.versions[offset] = sequence
                offset = random.choice(list(self.versions))
                data = bytes(self.measure_request(self.handle.pread, BLOCK_BYTES, offset))
                if data != struct.pack("<QQ", offset, self.versions[offset]) * (BLOCK_BYTES // 16):
                    self.errors.append(f"offset {offset} has {struct.unpack('<QQ', data[:16])}")
                time.sleep(self.interval)
        except nbd.Error as error:
            self.errors.append(str(error))

    def take_longest_latency(self):
        """Includes the request in flight, and starts a new measurement."""
        start_time = self.request_start_time
        latency = max(self.longest_latency, time.monotonic() - start_time if start_time else 0)
        self.longest_latency = 0
        return latency


def get_cpu_times():
    """Returns the idle and the total seconds of the cores that this process may use."""
    all_times = psutil.cpu_times(percpu=True)
    times = [all_times[core] for core in os.sched_getaffinity(0)]
    return sum(core.idle + core.iowait for core in times), sum(sum(core) for core in times)


def get_idle_share(first_times):
    idle, total = get_cpu_times()
    return (idle - first_times[0]) / max(total - first_times[1], 0.01)


def require(condition, message):
    if not condition:
        raise SetupError(message)


class MachinePool(LargePool):
    """Each machine has its own loopback address, and one server `sMACHINE-DRIVE` per drive."""

    def __init__(self, machines, drives=12, hosts=8, managers=1, etcd=1, **options):
        super().__init__(hosts=hosts, program=options.get("program", "flowdisk"))
        self.subnet = f"127.{random.randrange(20, 250)}.{random.randrange(250)}"
        self.machines = {
            f"s{machine}": [f"s{machine}-{drive}" for drive in range(drives)]
            for machine in range(machines)
        }
        self.servers = [server for servers in self.machines.values() for server in servers]
        self.managers = [f"manager-{index}" for index in range(managers)]
        self.etcd_members = [f"etcd-{index}" for index in range(etcd)]
        self.options = options
        self.processes = {}

    def format_cluster_file(self):
        lines = [
            "test_cluster = true",
            f'state_directory = "{self.directory}/state/{{name}}"',
            f'socket_directory = "{self.root}/run/{{name}}"',
            "[pool]",
            *self.options.get("pool_settings", []),
            '[[coordinators]]\nname = "coordinator-{0..1}"',
            f'address = "{self.subnet}.{{220..221}}"',
            f'[[hosts]]\nname = "host-{{0..{len(self.hosts) - 1}}}"',
        ]
        for index, name in enumerate(self.etcd_members):
            lines.append(f'[[etcd]]\nname = "{name}"\naddress = "{self.subnet}.{200 + index}"')
        for index, name in enumerate(self.managers):
            lines.append(f'[[managers]]\nname = "{name}"\naddress = "{self.subnet}.{210 + index}"')
        for index, servers in enumerate(self.machines.values()):
            for drive, name in enumerate(servers):
                lines += [
                    f'[[servers]]\nname = "{name}"',
                    f'address = ["{self.subnet}.{1 + index}:{7500 + drive}",',
                    f'    "{self.subnet}.{101 + index}:{7500 + drive}"]',
                    "io_threads = 0",
                    f'size = "{self.options.get("server_size", "256M")}"',
                ]
                if iops := self.options.get("server_iops"):
                    lines.append(f"device_model = {{ iops = {iops} }}")
        return "\n".join(lines) + "\n"

    def generate_configuration(self):
        cluster_file = self.root / "cluster.toml"
        cluster_file.write_text(self.format_cluster_file())
        return self.run("config", "generate", cluster_file, "--output", self.directory)

    def __enter__(self):
        try:
            self.generate_configuration()
            (self.directory / "logs").mkdir()
            self.bootstrap_etcd()
            self.start_nodes(*self.etcd_members, *self.managers, *self.servers)
            self.start_nodes("coordinator-0", "coordinator-1", *self.hosts)
            self.run("wait", "--timeout", 120)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes, kills_children=True)
        if log_directory := os.environ.get("FLOWDISK_KEEP_LOGS"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def get_node_file(self, name):
        return self.directory / "nodes" / name / "node.toml"

    def bootstrap_etcd(self):
        for name in self.etcd_members:
            self.run("etcd", "bootstrap", "--config", self.get_node_file(name))

    def start_nodes(self, *names, program=None):
        for name in names:
            with open(self.directory / "logs" / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [program or self.program, "node", "--config", self.get_node_file(name)],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                )

    def signal_nodes(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_nodes(self, *names):
        """Sends SIGTERM, as a reboot does, and waits for the exits."""
        self.signal_nodes(signal.SIGTERM, *names)
        for name in names:
            self.processes.pop(name).wait(60)

    def kill_nodes(self, *names, kills_children=False):
        children = [
            child
            for name in names
            if (kills_children or name in self.etcd_members) and self.processes[name].poll() is None
            for child in psutil.Process(self.processes[name].pid).children()
        ]
        self.signal_nodes(signal.SIGSTOP, *names)
        for child in children:
            child.kill()
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def get_process_ids(self):
        return {name: process.pid for name, process in self.processes.items()}

    def list_exited_nodes(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]


def run_closed_loop(uri, depth, request_bytes, seconds):
    """Keeps `depth` random writes in flight. Returns the times of their completions."""
    handle = connect_nbd(uri)
    buffer = nbd.Buffer.from_bytearray(bytearray(b"x" * request_bytes))
    completion_times = []

    def record_completion(error):
        if error.value == 0:
            completion_times.append(time.monotonic())
        return 1

    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        while handle.aio_in_flight() < depth:
            offset = random.randrange((16 << 20) // request_bytes) * request_bytes
            handle.aio_pwrite(buffer, offset, completion=record_completion)
        handle.poll(100)
    return completion_times
