"""A flowdisk cluster with one network namespace per machine, joined by a router namespace.

Machine N has the addresses 10.0.0.N (control network), 10.1.0.N and 10.2.0.N (storage networks).
Network faults are nftables rules in the router. The calling script re-executes itself in private
network and PID namespaces, so no process or rule outlives it. Requires root.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import nbd

STORAGE_NETWORKS = (1, 2)


class SetupError(Exception):
    pass


def run_isolated(main):
    """Runs main(directory) in new namespaces and exits with its result, or with 2 on an
    exception."""
    directory = os.environ.get("NAMESPACE_CLUSTER_DIRECTORY")
    if directory is None:
        directory = tempfile.mkdtemp(prefix="fd")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        child = subprocess.Popen(
            [
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-uB",
                *sys.argv,
            ],
            env={**os.environ, "NAMESPACE_CLUSTER_DIRECTORY": directory},
        )
        try:
            child.wait()
            result_path = f"{directory}/exit_status"
            status = int(open(result_path).read()) if os.path.exists(result_path) else 2
        finally:
            child.kill()
            child.wait()
            if os.environ.get("LOG_DIRECTORY") and os.path.isdir(f"{directory}/logs"):
                shutil.copytree(
                    f"{directory}/logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True
                )
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit(status)
    try:
        status = main(directory)
    except Exception as error:
        traceback.print_exc()
        print(f"expected a working set-up, got: {error}")
        status = 2
    with open(f"{directory}/exit_status", "w") as file:
        file.write(str(status))
    sys.stdout.flush()
    os._exit(status)


def run_command(*arguments, input_text=None, timeout=100):
    result = subprocess.run(
        arguments, input=input_text, text=True, capture_output=True, timeout=timeout
    )
    if result.returncode != 0:
        raise SetupError(f"{' '.join(arguments)}: {result.stderr.strip()}")
    return result.stdout


def wait_until(predicate, timeout, interval=0.25):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


class Cluster:
    def __init__(
        self,
        directory,
        server_machines,
        failure_domains=None,
        host_count=1,
        coordinator_count=2,
        etcd_count=1,
        networks=STORAGE_NETWORKS,
        server_size="256M",
        server_iops=10000,
        pool_settings="",
        settings="io_threads = 0",
    ):
        """server_machines[i] is the index of the storage machine of server-i."""
        self.directory = directory
        self.processes = {}
        self.namespace_holders = {}
        self.machines = {}
        self.networks, self.server_size, self.server_iops = networks, server_size, server_iops
        self.servers = []
        self.hosts = [f"host-{index}" for index in range(host_count)]
        self.coordinators = [f"coordinator-{index}" for index in range(coordinator_count)]
        self.etcd_members = [f"etcd-{index}" for index in range(etcd_count)]
        os.makedirs(f"{directory}/logs")
        run_command(
            "ip", "-batch", "-", input_text="link set lo up\naddress add 10.255.0.1/32 dev lo\n"
        )
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:  # Local to the router namespace.
            file.write("1")
        self.text = (
            f'state_directory = "{directory}/state/{{name}}"\nsocket_directory ='
            f' "{directory}/{{name}}"\n{settings}\n[pool]\n{pool_settings}\n'
        )
        for index, name in enumerate(self.etcd_members):
            self._describe_node("etcd", name, 1 + index, f'address = "10.0.0.{1 + index}"')
        self._describe_node("managers", "manager-0", 9, 'address = "10.0.0.9"')
        for index, name in enumerate(self.coordinators):
            self._describe_node(
                "coordinators", name, 10 + index, f'address = "10.0.0.{10 + index}"'
            )
        for index, name in enumerate(self.hosts):
            self._describe_node("hosts", name, 100 + index, "")
        for index, machine in enumerate(server_machines):
            self.describe_server(machine, failure_domains[index] if failure_domains else None)
        self.generate_configuration()
        for name in self.etcd_members:
            run_command("flowdisk", "etcd", "bootstrap", "--config", self._get_node_file(name))
        for name in self.machines:
            self.start_node(name)
        if not wait_until(self._is_ready, 90):
            raise SetupError("the pool is not ready after 90 s")

    def _is_ready(self):
        try:
            self.run_cli("wait", "--timeout", "30")
            return True
        except SetupError:
            return False

    def describe_server(self, machine, failure_domain=None):
        name = f"server-{len(self.servers)}"
        addresses = [
            f"10.{network}.0.{20 + machine}:{7500 + len(self.servers)}" for network in self.networks
        ]
        keys = (
            f'address = {json.dumps(addresses)}\nsize = "{self.server_size}"\n'
            f"device_model = {{ iops = {self.server_iops} }}"
        )
        if failure_domain:
            keys += f'\nfailure_domain = "{failure_domain}"'
        self._describe_node("servers", name, 20 + machine, keys)
        self.servers.append(name)
        return name

    def generate_configuration(self):
        with open(f"{self.directory}/cluster.toml", "w") as file:
            file.write(self.text)
        run_command(
            "flowdisk",
            "config",
            "generate",
            f"{self.directory}/cluster.toml",
            "--output",
            f"{self.directory}/pool",
        )

    def _describe_node(self, section, name, machine, keys):
        self.text += f'[[{section}]]\nname = "{name}"\n{keys}\n'
        self.machines[name] = machine
        if machine not in self.namespace_holders:
            self._create_machine(machine)

    def _create_machine(self, machine):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep 3600"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        self.namespace_holders[machine] = holder
        router = [
            (
                f"link add name port{machine} mtu 9000 type veth peer name eth0 mtu 9000 netns"
                f" {holder.pid}"
            ),
            f"link set port{machine} up",
        ]
        inner = ["link set lo up", "link set eth0 up", "route add 10.255.0.1/32 dev eth0"]
        for network in (0, *STORAGE_NETWORKS):
            address = f"10.{network}.0.{machine}"
            router.append(f"route add {address}/32 dev port{machine} src 10.255.0.1")
            inner += [
                f"address add {address}/32 dev eth0",
                f"route add 10.{network}.0.0/24 via 10.255.0.1 src {address}",
            ]
        run_command("ip", "-batch", "-", input_text="\n".join(router) + "\n")
        run_command(
            "nsenter",
            "-t",
            str(holder.pid),
            "-n",
            "ip",
            "-batch",
            "-",
            input_text="\n".join(inner) + "\n",
        )

    def _get_node_file(self, name):
        return f"{self.directory}/pool/nodes/{name}/node.toml"

    def start_node(self, name, prefix=()):
        holder = self.namespace_holders[self.machines[name]]
        with open(f"{self.directory}/logs/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [
                    "nsenter",
                    "-t",
                    str(holder.pid),
                    "-n",
                    *prefix,
                    "flowdisk",
                    "node",
                    "--config",
                    self._get_node_file(name),
                ],
                stdout=log,
                stderr=log,
            )

    def signal_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def kill_node(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def erase_node(self, name):
        shutil.rmtree(f"{self.directory}/state/{name}")

    def read_log(self, name):
        with open(f"{self.directory}/logs/{name}.log") as log:
            return log.read().splitlines()

    def list_log_lines(self, text):
        return sorted(
            f"{line} [{name}]"
            for name in self.servers
            for line in self.read_log(name)
            if text in line
        )

    def run_cli(self, *arguments):
        return run_command(
            "env", f"FLOWDISK_CONFIG={self.directory}/pool/client.toml", "flowdisk", *arguments
        )

    def get_status(self):
        return json.loads(self.run_cli("status", "--json"))

    def create_disk(self, name, size, host, *options):
        """Returns the NBD URI."""
        self.run_cli("disk", "create", name, "--size", size, *options)
        return self.run_cli("disk", "attach", name, "--host", host).split()[-1]

    def format_addresses(self, names, networks=STORAGE_NETWORKS):
        addresses = {
            f"10.{network}.0.{self.machines[name]}" for name in names for network in networks
        }
        return "{ " + ", ".join(sorted(addresses)) + " }"

    def create_isolation_rules(self, names, networks=STORAGE_NETWORKS):
        """Returns rules that separate the machines of `names` from all others on `networks`."""
        inside = self.format_addresses(names, networks)
        return [
            f"ip saddr {inside} ip daddr != {inside} drop",
            f"ip daddr {inside} ip saddr != {inside} drop",
        ]

    def set_rules(self, rules):
        """Atomically replaces the router's packet filter rules."""
        run_command(
            "nft",
            "-f",
            "-",
            input_text=(
                "table ip faults {}\ndelete table ip faults\n"
                "table ip faults {\nchain routed {\ntype filter hook forward priority 0;\n"
                + "\n".join(rules)
                + "\n}\n}\n"
            ),
        )


def connect_nbd(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def fill_disk(uri, byte=b"\xa5"):
    handle = connect_nbd(uri)
    for offset in range(0, handle.get_size(), 1 << 20):
        handle.pwrite(byte * (1 << 20), offset)
    handle.shutdown()


class LatencyProbe(threading.Thread):
    """Issues one random 4 KiB request at a time for at most 15 minutes, and records the highest
    latency."""

    def __init__(self, uri, write_share=0.5, interval=0.005):
        super().__init__(daemon=True)
        self.handle = connect_nbd(uri)
        self.write_share, self.interval = write_share, interval
        self.request_start = None
        self.max_latency = 0
        self.completed_count = 0
        self.error = None
        self.start()

    def run(self):
        block_count = self.handle.get_size() // 4096
        deadline = time.monotonic() + 900
        while time.monotonic() < deadline:
            offset = random.randrange(block_count) * 4096
            start = self.request_start = time.monotonic()
            try:
                if random.random() < self.write_share:
                    self.handle.pwrite(b"\xa5" * 4096, offset)
                else:
                    self.handle.pread(4096, offset)
            except nbd.Error as error:
                self.error = error
                return
            self.max_latency = max(self.max_latency, time.monotonic() - start)
            self.request_start = None
            self.completed_count += 1
            time.sleep(self.interval)

    def get_current_wait(self):
        start = self.request_start
        return time.monotonic() - start if start else 0

    def get_longest_stall(self):
        return max(self.get_current_wait(), self.max_latency)

    def reset_longest_stall(self):
        self.max_latency = 0
