"""Injects rounds of random, overlapping faults into a local cluster."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from audit import server_faults
from audit.clock import get_reference_time
from audit.moves import DiskMover
from audit.pool import CommandError, Pool
from audit.timeline import STATUS_DELAY, Fault, append_json_line

# Faults that may join any round. The others only begin one.
SECONDARY_FAULTS = ("server", "host", "path", "coordinators", "managers", "etcd", "slow")
# Faults that cost a server's copies. Losing a last copy is outside the promises, so they wait until
# every group has two.
DESTRUCTIVE_FAULTS = ("wipe", "rollback", "damage")
FAULT_NAMES = (
    *SECONDARY_FAULTS,
    *DESTRUCTIVE_FAULTS,
    *("throttle", "swap", "move", "deposed", "overload", "pool"),
)
RECOVERY_COMMANDS = {
    "pause": ("resume",),
    "slow": ("slow", "--speed=1"),
    "cut-path": ("restore-path",),
}
# The kinds of `Fault` that differ from their action's name.
FAULT_KINDS = {"cut-path": "cut_path", "throttle": "slow", "swap": "kill", "rollback": "wipe"}


@dataclass(frozen=True)
class Injection:
    """`action` is a subcommand of `flowdisk cluster`, or a case of `FaultDriver.activate_fault`."""

    action: str
    nodes: list[str]
    options: tuple[str, ...] = ()
    speed: float = 1.0
    # A disk to attach elsewhere by force while the fault lasts.
    moved_disk: str = ""

    def get_kind(self) -> str:
        if "--path=all" in self.options:
            return "cut_all_paths"
        return FAULT_KINDS.get(self.action, self.action)


class FaultDriver:
    def __init__(self, pool: Pool, record_directory: Path, seed: int, time_scale: float) -> None:
        self.pool = pool
        self.mover = DiskMover(pool, record_directory, seed)
        self.generator = random.Random(seed)
        self.time_scale = time_scale
        self.directory_option = f"--dir={pool.client_config.parent}"
        self.nodes = list(self.list_process_ids())

    def list_process_ids(self) -> dict[str, int]:
        processes = self.pool.query_json("cluster", "ps", self.directory_option)
        return {process["name"]: process["pid"] for process in processes}

    def control_nodes(self, *arguments: str) -> None:
        self.pool.run_command("cluster", *arguments, self.directory_option)

    def get_device_path(self, server: str) -> Path:
        return self.pool.client_config.parent / "state" / server / "device"

    def choose_nodes(self, role: str, count: int = 0) -> list[str]:
        """A `count` of 0 chooses any number of the role's nodes."""
        nodes = [node for node in self.nodes if node.startswith(role)]
        return self.generator.sample(nodes, count or self.generator.randint(1, len(nodes)))

    def choose_injection(self, name: str) -> Injection:
        choose = self.generator.choice
        outage = choose(("kill", "kill", "pause", "pause", "stop"))
        match name:
            case "server":
                return Injection(outage, self.choose_nodes("server", 1))
            case "host":
                return Injection(choose((outage, outage, "wipe")), self.choose_nodes("host", 1))
            case "coordinators" | "managers" | "etcd":
                return Injection(outage, self.choose_nodes(name.removesuffix("s")))
            case "path":
                path, mode = choose(("0", "1", "all", "all")), choose(("drop", "reset"))
                options = (f"--path={path}", f"--mode={mode}")
                return Injection("cut-path", self.choose_nodes("host"), options)
            case "slow" | "overload":
                servers = [node for node in self.nodes if node.startswith("server")]
                speed = choose((0.01, 0.1, 0.25, 0.3, 0.5)) if name == "slow" else 0.2
                nodes = [choose(servers)] if name == "slow" else servers
                return Injection("slow", nodes, (f"--speed={speed}",), speed)
            case "throttle":
                speed = server_faults.THROTTLED_SPEED
                return Injection(name, self.choose_nodes("server", 1), speed=speed)
            case "damage" | "rollback" | "swap":
                return Injection(name, self.choose_nodes("server", 2 if name == "swap" else 1))
            case "wipe":
                return Injection("wipe", self.choose_nodes(choose(("server",) * 3 + ("etcd",)), 1))
            case "move" | "deposed":
                disk = self.mover.choose_disk()
                owner = [self.mover.owners[disk]]
                if name == "deposed":
                    return Injection(choose(("pause", "pause", "kill")), owner, moved_disk=disk)
                options = (f"--path={choose(('0', 'all'))}", "--mode=drop")
                return Injection("cut-path", owner, options, moved_disk=disk)
            case "pool":
                return Injection("kill", self.nodes)
        raise ValueError(f"fault name {name!r}: expected one of {FAULT_NAMES}")

    @contextmanager
    def run_cluster_command(self, injection: Injection) -> Iterator[None]:
        self.control_nodes(injection.action, *injection.options, *injection.nodes)
        yield
        self.control_nodes(*RECOVERY_COMMANDS.get(injection.action, ("start",)), *injection.nodes)

    @contextmanager
    def damage_device(self, server: str) -> Iterator[None]:
        """Ends by restoring the unrepaired sectors, which a later fault would make last copies."""
        path = self.get_device_path(server)
        damage = server_faults.choose_damage(path, self.generator)
        with self.record_fault(Injection("pause", [server])):
            server_faults.replace_sectors(path, damage)
        yield
        with self.record_fault(Injection("pause", [server])):
            server_faults.replace_sectors(path, {key: pair[::-1] for key, pair in damage.items()})

    @contextmanager
    def swap_devices(self, servers: list[str]) -> Iterator[None]:
        """A server that served the other one's store would break P1."""
        paths = [self.get_device_path(server) for server in servers]
        with self.run_cluster_command(Injection("kill", servers)):
            server_faults.exchange_files(*paths)
            for server in servers:
                with suppress(CommandError):
                    self.control_nodes("start", server)
            yield
            self.control_nodes("kill", *servers)
            server_faults.exchange_files(*paths)

    def save_old_image(self, server: str) -> None:
        path = self.get_device_path(server)
        with self.record_fault(Injection("kill", [server])):
            server_faults.copy_sparse_file(path, path.with_suffix(".old"))

    @contextmanager
    def restore_old_image(self, server: str) -> Iterator[None]:
        path = self.get_device_path(server)
        with self.run_cluster_command(Injection("kill", [server])):
            path.with_suffix(".old").replace(path)
            yield

    def activate_fault(self, injection: Injection) -> AbstractContextManager[None]:
        node = injection.nodes[0]
        match injection.action:
            case "throttle":
                return server_faults.throttle_process(self.list_process_ids()[node])
            case "damage":
                return self.damage_device(node)
            case "swap":
                return self.swap_devices(injection.nodes)
            case "rollback":
                return self.restore_old_image(node)
        return self.run_cluster_command(injection)

    @contextmanager
    def record_fault(self, injection: Injection) -> Iterator[None]:
        start = get_reference_time()
        with self.activate_fault(injection):
            yield
        fault = Fault(
            injection.get_kind(),
            injection.nodes,
            start,
            get_reference_time(),
            injection.speed,
            detail=" ".join((injection.action, *injection.options)),
        )
        append_json_line(self.mover.log_path, asdict(fault))

    def inject_fault(self, injection: Injection, delay: float, duration: float) -> None:
        time.sleep(delay)
        with self.record_fault(injection):
            if injection.moved_disk:
                self.mover.move_disk(injection.moved_disk)
            time.sleep(duration)

    def run_round(self, names: list[str]) -> None:
        """Overlaps the faults of `names`, except those that would share a node."""
        injections = [self.choose_injection(name) for name in names]
        if names[0] == "rollback":
            self.save_old_image(injections[0].nodes[0])
        if names[0] in DESTRUCTIVE_FAULTS:
            time.sleep(STATUS_DELAY)
            self.pool.run_command("wait", "--timeout=240")
        used_nodes: set[str] = set()
        with ThreadPoolExecutor() as executor:
            futures: list[Future[None]] = []
            for injection in injections:
                if used_nodes.isdisjoint(injection.nodes):
                    delay = self.generator.uniform(0.5, 5) * self.time_scale if futures else 0
                    bounds = self.generator.choice(((0.2, 3), (3, 10), (12, 22)))
                    duration = self.generator.uniform(*bounds) * self.time_scale
                    used_nodes.update(injection.nodes)
                    futures.append(executor.submit(self.inject_fault, injection, delay, duration))
            for future in futures:
                future.result()

    def generate_rounds(self, names: list[str]) -> Iterator[list[str]]:
        """Begins a round with each of `names` before any repeats."""
        secondary_names = [name for name in names if name in SECONDARY_FAULTS]
        # Faults of the data path are three times as likely as the others.
        weights = [3 if name in ("server", "path") else 1 for name in secondary_names]
        while True:
            for name in self.generator.sample(names, len(names)):
                count = self.generator.randint(0, 3) if secondary_names else 0
                others = self.generator.choices(secondary_names, weights, k=count) if count else []
                # An erased etcd member can only rejoin a quorum of the others.
                yield [name, *(other for other in others if (name, other) != ("wipe", "etcd"))]

    def run_rounds(self, names: list[str], duration: float) -> None:
        deadline = time.monotonic() + duration
        rounds = self.generate_rounds(names)
        while time.monotonic() < deadline:
            if names:
                self.run_round(next(rounds))
            time.sleep(self.generator.choice((1, 6, 18)) * self.time_scale)
