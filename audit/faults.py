"""Injects rounds of random, overlapping faults with the `flowdisk cluster` commands."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from audit.clock import get_reference_time
from audit.moves import DiskMover
from audit.pool import Pool
from audit.timeline import STATUS_DELAY, Fault, append_json_line

# Faults that may join any round. The others only begin one.
SECONDARY_FAULTS = ("server", "host", "path", "coordinators", "managers", "etcd", "slow")
FAULT_NAMES = (*SECONDARY_FAULTS, "wipe", "move", "deposed", "overload", "pool")
RECOVERY_COMMANDS = {
    "pause": ("resume",),
    "slow": ("slow", "--speed=1"),
    "cut-path": ("restore-path",),
}


@dataclass(frozen=True)
class Injection:
    command: str
    nodes: list[str]
    options: tuple[str, ...] = ()
    speed: float = 1.0
    # A disk to attach elsewhere by force while the fault lasts.
    moved_disk: str = ""

    def get_kind(self) -> str:
        return "cut_all_paths" if "--path=all" in self.options else self.command.replace("-", "_")


class FaultDriver:
    def __init__(self, pool: Pool, record_directory: Path, seed: int, time_scale: float) -> None:
        self.pool = pool
        self.mover = DiskMover(pool, record_directory, seed)
        self.generator = random.Random(seed)
        self.time_scale = time_scale
        self.directory_option = f"--dir={pool.client_config.parent}"
        processes = pool.query_json("cluster", "ps", self.directory_option)
        self.nodes: list[str] = [process["name"] for process in processes]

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
                speed = choose((0.25, 0.5)) if name == "slow" else 0.2
                nodes = [choose(servers)] if name == "slow" else servers
                return Injection("slow", nodes, (f"--speed={speed}",), speed)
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

    def inject_fault(self, injection: Injection, delay: float, duration: float) -> None:
        time.sleep(delay)
        targets = (self.directory_option, *injection.nodes)
        start = get_reference_time()
        self.pool.run_command("cluster", injection.command, *injection.options, *targets)
        if injection.moved_disk:
            self.mover.move_disk(injection.moved_disk)
        time.sleep(duration)
        recovery = RECOVERY_COMMANDS.get(injection.command, ("start",))
        self.pool.run_command("cluster", *recovery, *targets)
        fault = Fault(
            injection.get_kind(),
            injection.nodes,
            start,
            get_reference_time(),
            injection.speed,
            detail=" ".join(injection.options),
        )
        append_json_line(self.mover.log_path, asdict(fault))

    def run_round(self, names: list[str]) -> None:
        """Overlaps the faults of `names`, except those that would share a node."""
        if "wipe" in names:
            # Erasing a last copy is outside the promises.
            time.sleep(STATUS_DELAY)
            self.pool.run_command("wait", "--timeout=240")
        used_nodes: set[str] = set()
        with ThreadPoolExecutor() as executor:
            futures: list[Future[None]] = []
            for injection in map(self.choose_injection, names):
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
