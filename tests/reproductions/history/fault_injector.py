"""Random faults for a LocalPool. Each fault is recorded as an interval on the monotonic clock."""
import contextlib
import itertools
import os
import random
import subprocess
import threading
import time

import numpy
import psutil

from restart_faults import RESTART_FAULTS
from transports import STAMP_MAGIC
from volatile_device import FAILING_SYNC, HANGING, POWERED_OFF, WORKING

SERVER_FAULTS = (
    "kill",
    "stop",
    "pause",
    "isolate",
    "partition",
    "lossy",
    "slow",
    "chain",
    "double",
    "wipe",
    "rollback",
    "damage",
    "drain",
    "replace",
    "restore",
    "crash",
    "device_hang",
    "device_failure",
    "superblock",
)
HOST_FAULTS = (
    "host_kill",
    "host_stop",
    "host_pause",
    "host_wipe",
    "host_cut",
    "host_isolate",
    "host_partition",
    "host_doubt",
)
# The agent ends together with its socket holder, so that its clients must reconnect.
HOLDER_FAULT = "host_holder"
CONTROL_FAULTS = ("manager", "managers", "coordinator", "etcd", "reset", "clock")


class FaultInjector:
    def __init__(self, pool, seed, faults, long_share):
        self.pool, self.seed, self.faults, self.long_share = pool, seed, faults, long_share
        self.nodes = {
            role: [node["name"] for node in pool.list_nodes() if node["role"] == role]
            for role in ("etcd", "manager", "server", "coordinator", "host")
        }
        self.intervals, self.exits, self.errors, self.retired = [], [], [], set()
        self.direction_random = random.Random(seed)
        self.stop_event, self.table_numbers = threading.Event(), itertools.count()
        self.host_lock, self.control_lock = threading.Lock(), threading.Lock()
        # With damage, only this server ever loses data, so every sector keeps one intact copy.
        self.damaged_server = self.nodes["server"][0] if "damage" in faults else None
        self.version_change_count = 0
        self.image, self.server_numbers = None, itertools.count(len(self.nodes["server"]))

    @contextlib.contextmanager
    def record_interval(self, kind, nodes, **fields):
        interval = dict(
            kind=kind, nodes=list(nodes), start=time.monotonic(), end=float("inf"), **fields
        )
        self.intervals.append(interval)
        try:
            yield interval
        finally:
            interval["end"] = time.monotonic()

    def hold_fault(self, rng):
        self.stop_event.wait(
            rng.uniform(12, 16)
            if rng.random() < self.long_share
            else rng.choice([0.1, 1, 2, 4]) * rng.uniform(0.5, 1.5)
        )

    def kill_nodes(self, nodes):
        """With volatile devices, this is a power loss."""
        devices = [self.pool.devices[node] for node in nodes if node in self.pool.devices]
        for device in devices:
            device.state.value = POWERED_OFF
        self.pool.control_nodes("kill", *nodes)
        for device in devices:
            device.discard_unsynchronized_writes()

    @contextlib.contextmanager
    def disable_nodes(self, verb, nodes):
        if verb == "isolate":
            others = [node for role in self.nodes.values() for node in role if node not in nodes]
            with self.filter_packets(
                "isolate",
                nodes,
                [*itertools.product(nodes, others), *itertools.product(others, nodes)],
            ):
                yield
            return
        is_planned = verb == "leave"
        with self.record_interval("stop" if is_planned else verb, nodes, is_planned=is_planned):
            if verb == "kill":
                self.kill_nodes(nodes)
            elif is_planned:
                self.pool.control_nodes("stop", "--planned", *nodes)
            else:
                self.pool.control_nodes(verb, *nodes)
            try:
                yield
            finally:
                if verb == "pause":
                    self.pool.control_nodes("resume", *nodes)
                else:
                    threads = [
                        threading.Thread(target=self.pool.start_node, args=[node]) for node in nodes
                    ]
                    for method in threading.Thread.start, threading.Thread.join:
                        for thread in threads:
                            method(thread)

    @contextlib.contextmanager
    def filter_packets(self, kind, nodes, pairs, action="drop", direction=None):
        """Filters the connections that each (source, target) pair's source opens: "requests",
        "replies" or "both"."""
        direction = (
            direction or self.direction_random.choice(["both", "both", "requests", "replies"])
            if action == "drop"
            else "requests"
        )
        table = f"fault{next(self.table_numbers)}"
        ports = {target: self.pool.list_ports(target) for target in {target for _, target in pairs}}
        rules = "".join(
            f"meta skgid {self.pool.get_group_id(source)} tcp dport {port} {action}\n"
            for source, target in pairs
            for port in ports[target]
        )
        if direction == "replies":
            rules = rules.replace(" drop", " tcp flags syn drop")
        for node in self.pool.list_nodes() if direction != "requests" else []:
            target_ports = {
                port for source, target in pairs if source == node["name"] for port in ports[target]
            }
            with contextlib.suppress(psutil.Error, OSError):
                for connection in (
                    psutil.Process(node["pid"]).connections("tcp4")
                    if target_ports and node["pid"]
                    else []
                ):
                    if connection.raddr and connection.raddr.port in target_ports:
                        rules += (
                            f"tcp sport {connection.raddr.port} tcp dport {connection.laddr.port} "
                            f"{'meta length > 64' if direction == 'replies' else ''} drop\n"
                        )
                        if direction == "both":  # A socket has no group once it is closed.
                            rules += (
                                f"tcp sport {connection.laddr.port} "
                                f"tcp dport {connection.raddr.port} drop\n"
                            )
        with self.record_interval(
            kind, nodes, direction=direction, **({"pairs": pairs} if "partition" in kind else {})
        ):
            subprocess.run(
                ["nft", "-f", "-"],
                text=True,
                check=True,
                input=(
                    f"table inet {table} {{\nchain out {{\ntype filter hook output priority"
                    f" 0;\n{rules}}}\n}}\n"
                ),
            )
            try:
                yield
            finally:
                subprocess.run(["nft", "delete", "table", "inet", table], check=True)

    def damage_device(self, rng):
        path = self.pool.get_device_path(self.damaged_server)
        words = numpy.memmap(path, numpy.uint64, "r+").reshape(-1, 64)
        candidates = (words[:, 0] == numpy.uint64(STAMP_MAGIC)).nonzero()[0].tolist()
        chosen = rng.sample(candidates, min(len(candidates), rng.choice([20, 300, 3000])))
        with self.record_interval("damage", [self.damaged_server], sector_count=len(chosen)):
            for sector in chosen:
                if int(words[sector, 0]) == STAMP_MAGIC:
                    words[sector, 40] = rng.getrandbits(63)

    def replace_server(self, server):
        number = next(self.server_numbers)
        name, template = f"server-{number}", self.pool.read_config()["servers"][0]
        address = template["address"][0].split(":")[0]
        model = ", ".join(
            f"{key} = {value}" for key, value in template.get("device_model", {}).items()
        )
        with self.record_interval("add", [name]):
            with self.pool.config_lock:
                with open(self.pool.directory + "/cluster.toml", "a") as file:
                    file.write(
                        f'\n[[servers]]\nname = "{name}"\nsize = {template["size"]}\naddress ='
                        f' ["{address}:{5000 + 2 * number}", "{address}:{5001 + 2 * number}"]\n'
                        + (f"device_model = {{ {model} }}\n" if model else "")
                    )
                self.pool.run_command(
                    "config",
                    "generate",
                    self.pool.directory + "/cluster.toml",
                    "--output",
                    self.pool.directory,
                )
            self.pool.start_node(name)
            for _ in range(10):
                result = self.pool.run_command("server", "add", name)
                if result.returncode == 0 or "in use" in result.stderr:
                    break
            else:
                raise RuntimeError(f"server add {name}: {result.stderr}")
            self.nodes["server"].append(name)
        with self.record_interval("remove", [server]) as interval:
            self.pool.run_command(
                "server", "drain", server, "--wait", "--allow-overcommit", timeout=30
            )
            result = self.pool.run_command("server", "remove", server)
            interval["error"] = result.stderr.strip()
            if result.returncode == 0:
                self.retired.add(server)
                self.nodes["server"].remove(server)
                self.pool.control_nodes("wipe", server)
            else:
                self.pool.run_command("server", "undrain", server)

    def restore_metadata(self):
        """Restores the backup of the previous call, if there was one, and takes the next backup."""
        path, members = self.pool.directory + "/metadata.json", self.nodes["etcd"]
        if os.path.exists(path):
            with self.disable_nodes("kill", self.nodes["manager"]):
                with self.disable_nodes("wipe", members):
                    for member in members:
                        config_path = f"{self.pool.directory}/nodes/{member}/node.toml"
                        self.pool.run_command(
                            "etcd", "bootstrap", "--config", config_path, check=True
                        )
                with self.record_interval("restore", members):
                    self.pool.run_command("metadata", "restore", path, check=True)
        self.pool.run_command("metadata", "backup", path, check=True)

    def abandon_servers(self, server_count):
        """Accepts the loss of the groups that only the last `server_count` servers hold."""
        servers = [self.nodes["server"].pop() for _ in range(server_count)]
        self.retired.update(servers)
        self.pool.control_nodes("pause", *servers)
        time.sleep(6)  # Covers their eviction without a majority.
        self.pool.control_nodes("wipe", *servers)
        for server in servers:
            self.pool.run_command("server", "abandon", server, "--accept-data-loss", check=True)
        self.pool.wait_until_redundant(60)

    def inject_server_fault(self, fault, rng):
        servers = rng.sample(self.nodes["server"], len(self.nodes["server"]))
        server, choose_verb = servers[0], lambda: rng.choice(["kill", "kill", "pause", "isolate"])
        if fault in RESTART_FAULTS:
            RESTART_FAULTS[fault](self, servers, rng)
        elif fault in ("kill", "stop", "pause", "isolate"):
            with self.disable_nodes(fault, [server]):
                self.hold_fault(rng)
        elif fault.startswith("device_"):
            with self.record_interval(fault, [server]):
                self.pool.devices[server].state.value = (
                    HANGING if fault == "device_hang" else FAILING_SYNC
                )
                self.hold_fault(rng)
                if fault == "device_failure":
                    self.kill_nodes([server])
                    self.pool.start_node(server)
                self.pool.devices[server].state.value = WORKING
        elif fault == "partition":
            peers = servers[1 : rng.randint(2, len(servers))] + rng.choice([[], self.nodes["etcd"]])
            outgoing, incoming = [(server, peer) for peer in peers], [
                (peer, server) for peer in peers
            ]
            with self.filter_packets(
                fault, [server], rng.choice([outgoing, incoming, outgoing + incoming])
            ):
                self.hold_fault(rng)
        elif fault == "lossy":
            action = rng.choice(["numgen random mod 100 < 10 drop", "meta length > 1500 drop"])
            with self.filter_packets(
                fault,
                [server],
                [
                    (node, server)
                    for node in servers[1:] + self.nodes["host"] + self.nodes["coordinator"]
                ],
                action,
            ):
                self.intervals[-1]["action"] = action
                self.hold_fault(rng)
        elif fault == "slow":
            speed = rng.choice([0.01, 0.05, 0.3])
            with self.record_interval(fault, [server], speed=speed):
                self.pool.control_nodes("slow", server, "--speed", speed)
                self.hold_fault(rng)
                self.pool.control_nodes("slow", server, "--speed", 1)
        elif fault == "chain":  # Each server fails before the previous one has caught up.
            for index in range(rng.randint(2, 5)):
                with self.disable_nodes(
                    choose_verb(), [servers[index % min(len(servers), rng.choice([2, 3]))]]
                ):
                    self.hold_fault(rng)
                self.stop_event.wait(rng.choice([0, 0, 0.5, 2.3, 3]))
        elif fault == "double":
            with contextlib.ExitStack() as first, contextlib.ExitStack() as second:
                first.enter_context(self.disable_nodes(choose_verb(), [server]))
                self.stop_event.wait(rng.uniform(0, 3))
                second.enter_context(self.disable_nodes(choose_verb(), [servers[1]]))
                self.stop_event.wait(rng.uniform(0, 3))
                rng.choice([first, first, second]).close()
                self.hold_fault(rng)
        elif fault == "crash":
            with self.host_lock, self.control_lock, contextlib.ExitStack() as late_start:
                nodes = rng.choice(
                    [servers, servers + self.nodes["host"], sum(self.nodes.values(), [])]
                )
                with self.record_interval("crash", nodes):
                    self.kill_nodes(nodes)
                    if rng.random() < 0.5:
                        late_start.enter_context(self.disable_nodes("kill", [server]))
                        nodes = [node for node in nodes if node != server]
                    with self.disable_nodes("kill", nodes):
                        pass
                self.hold_fault(rng)
        elif fault == "damage":
            if self.damaged_server in servers:
                self.damage_device(rng)
        elif fault == "superblock":
            if self.pool.wait_until_redundant(20, self.stop_event.is_set):
                path = self.pool.get_device_path(server)
                with self.record_interval(fault, [server]), self.disable_nodes("kill", [server]):
                    with open(path, "r+b") as file:
                        os.pwrite(file.fileno(), rng.randbytes(512), rng.choice([0, 4096]))
        elif fault == "drain":
            with self.record_interval(fault, [server]):
                self.pool.run_command("server", "drain", server)
                self.stop_event.wait(rng.uniform(0, 4))
                if "kill" in self.faults:
                    self.inject_server_fault(choose_verb(), rng)
                for _ in range(3):
                    if self.pool.run_command("server", "undrain", server).returncode == 0:
                        break
        elif fault == "replace":
            self.replace_server(server if server != self.damaged_server else servers[1])
        elif fault == "restore":
            with self.control_lock:
                self.restore_metadata()
        elif fault == "rollback" and not self.image:
            server = self.damaged_server or server
            with self.disable_nodes("pause", [server]):
                subprocess.run(
                    [
                        "cp",
                        "--sparse=always",
                        self.pool.get_device_path(server),
                        self.pool.directory + "/image",
                    ],
                    check=True,
                )
            self.image = server, time.monotonic()
        elif self.pool.wait_until_redundant(20, self.stop_event.is_set):
            if fault == "wipe":
                with self.disable_nodes("wipe", [self.damaged_server or server]):
                    self.hold_fault(rng)
            elif time.monotonic() - self.image[1] > 20:
                (server, _), self.image = self.image, None
                if server in servers:
                    with self.record_interval("rollback", [server]), self.disable_nodes(
                        "kill", [server]
                    ):
                        os.replace(
                            self.pool.directory + "/image", self.pool.get_device_path(server)
                        )

    def inject_host_fault(self, fault, rng):
        host, verb = rng.choice(self.nodes["host"]), fault.removeprefix("host_")
        with self.host_lock:
            if verb == "cut":
                with self.record_interval("cut", [host]):
                    self.pool.control_nodes(
                        "cut-path",
                        host,
                        "--path",
                        rng.choice(["0", "1", "all", "all"]),
                        "--mode",
                        rng.choice(["drop", "reset"]),
                    )
                    self.hold_fault(rng)
                    self.pool.control_nodes("restore-path", host)
            elif fault == HOLDER_FAULT:
                [process_id] = [
                    node["pid"] for node in self.pool.list_nodes() if node["name"] == host
                ]
                holders = psutil.Process(process_id).children()
                with self.disable_nodes("kill", [host]):
                    for holder in holders:
                        with contextlib.suppress(psutil.NoSuchProcess):
                            holder.kill()
                    self.hold_fault(rng)
            elif verb == "partition":
                targets = rng.sample(
                    self.nodes["server"], rng.randint(1, len(self.nodes["server"]) - 1)
                )
                targets += rng.choice([[], self.nodes["coordinator"]]) + rng.choice(
                    [[], self.nodes["manager"]]
                )
                with self.filter_packets(
                    "host_partition", [host], [(host, target) for target in targets]
                ):
                    self.hold_fault(rng)
            elif (
                verb == "doubt"
            ):  # The agent dies while its writes have reached only one server of their group.
                with contextlib.ExitStack() as stack:
                    with self.filter_packets(
                        "host_partition", [host], [(host, rng.choice(self.nodes["server"]))]
                    ):
                        time.sleep(0.15)
                        stack.enter_context(
                            self.disable_nodes(rng.choice(["kill", "kill", "pause"]), [host])
                        )
                        self.stop_event.wait(rng.choice([0, 0, 3]))
                    self.stop_event.wait(rng.uniform(0, 1))
            else:
                with self.disable_nodes(verb, [host]):
                    self.hold_fault(rng)

    def inject_control_fault(self, fault, rng):
        with self.control_lock:
            if fault == "clock":  # A negative offset could precede the certificates' validity.
                for node in sum(self.nodes.values(), []):
                    seconds = rng.choice([0, 0, 5, 60, 3600, 40 * 86400])
                    with self.record_interval("clock", [node], seconds=seconds):
                        self.pool.set_clock_offset(node, seconds)
                return
            if fault == "reset":
                pairs = list(
                    itertools.product(
                        self.nodes["host"] + self.nodes["server"] + self.nodes["coordinator"],
                        self.nodes["server"] + self.nodes["manager"] + self.nodes["etcd"],
                    )
                )
                with self.filter_packets(
                    "reset",
                    [],
                    rng.sample(pairs, len(pairs) // 3),
                    "tcp flags & (syn | rst) == 0 numgen random mod 100 < 5 reject with tcp reset",
                ):
                    self.stop_event.wait(rng.uniform(0.1, 2))
                return
            nodes = self.nodes[fault.removesuffix("s")]
            with self.disable_nodes(
                rng.choice(["kill", "pause"]), nodes if fault == "managers" else [rng.choice(nodes)]
            ):
                self.hold_fault(rng)

    def inject_faults(self, kinds, inject_fault, max_pause):
        rng, faults = random.Random(f"{self.seed}/{kinds[0]}"), [
            fault for fault in self.faults if fault in kinds
        ]
        while faults and not self.stop_event.wait(rng.uniform(0, max_pause)):
            try:
                inject_fault(rng.choice(faults), rng)
            except Exception as error:
                self.errors.append(repr(error))

    def detect_exits(self):
        """Records and restarts every node that has stopped without a fault."""
        start = time.monotonic()
        for node in self.pool.list_nodes():
            name = node["name"]
            if (
                node["state"] == "stopped"
                and name not in self.retired
                and not any(
                    name in interval["nodes"]
                    and interval["end"] > start
                    and interval["kind"]
                    in ("kill", "stop", "wipe", "crash", "add", "device_failure")
                    for interval in self.intervals
                )
            ):
                with open(f"{self.pool.directory}/logs/{name}.log", errors="replace") as file:
                    self.exits.append(dict(time=start, node=name, log=file.readlines()[-4:]))
                with self.record_interval("kill", [name], unexpected=True):
                    self.pool.start_node(name)

    def start_threads(self, pause):
        threads = [
            threading.Thread(target=self.inject_faults, args=arguments, daemon=True)
            for arguments in (
                ((*SERVER_FAULTS, *RESTART_FAULTS), self.inject_server_fault, pause),
                ((*HOST_FAULTS, HOLDER_FAULT), self.inject_host_fault, pause * 1.5),
                (CONTROL_FAULTS, self.inject_control_fault, pause * 4),
            )
        ]
        for thread in threads:
            thread.start()
        return threads
