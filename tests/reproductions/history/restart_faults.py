"""Faults around planned restarts, recent device images and changes of the program's version.

Each fault destroys at most one copy of a sector, and starts from a pool with two copies of all.
"""
import contextlib
import os
import random
import subprocess
import time
from typing import TYPE_CHECKING, Callable

import numpy

from space_measurement import list_migrated_disks, read_store_format
from transports import STAMP_MAGIC

if TYPE_CHECKING:
    from fault_injector import FaultInjector

# An image of this age has a position that etcd proves to be outdated.
OLD_IMAGE_SECONDS = 3
MAX_CONVERSION_CRASH_COUNT = 30


def copy_device(injector: "FaultInjector", server: str) -> str:
    """Returns the path of an image of the device of `server`, which is paused for the copy."""
    image_path = f"{injector.pool.directory}/{server}.image"
    with injector.disable_nodes("pause", [server]):
        device_path = injector.pool.get_storage_path(server)
        subprocess.run(["cp", "--sparse=always", device_path, image_path], check=True)
    return image_path


def restore_device(injector: "FaultInjector", server: str, image_path: str) -> None:
    """Overwrites the file in place, because a VolatileDevice keeps it open."""
    with injector.record_interval("rollback", [server]):
        device_path = injector.pool.get_storage_path(server)
        subprocess.run(["cp", "--sparse=always", image_path, device_path], check=True)
        os.remove(image_path)


def inject_leave(injector: "FaultInjector", servers: list[str], rng: random.Random) -> None:
    """Restarts up to four servers in turn, without waiting for their catch-up."""
    for _ in range(rng.choice([1, 1, 2, 4])):
        with injector.disable_nodes("leave", [rng.choice(servers[:2])]):
            injector.hold_fault(rng)
        injector.stop_event.wait(rng.choice([0, 0.3, 1, 3]))


def inject_leave_with_failure(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """A second server fails during the leave or the catch-up. Either server returns first."""
    with contextlib.ExitStack() as first, contextlib.ExitStack() as second:
        first.enter_context(injector.disable_nodes("leave", servers[:1]))
        injector.stop_event.wait(rng.uniform(0, 3))
        if rng.random() < 0.4:
            first.close()
            injector.stop_event.wait(rng.uniform(0, 1))
        verb = rng.choice(["kill", "kill", "leave", "pause", "isolate"])
        second.enter_context(injector.disable_nodes(verb, servers[1:2]))
        injector.stop_event.wait(rng.uniform(0, 3))
        rng.choice([first, second]).close()
        injector.hold_fault(rng)


def inject_leave_with_crash(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """All other servers crash during the leave, and one server starts late."""
    with contextlib.ExitStack() as leave:
        leave.enter_context(injector.disable_nodes("leave", servers[:1]))
        injector.stop_event.wait(rng.uniform(0, 3))
        with contextlib.ExitStack() as late_start:
            with injector.record_interval("crash", servers):
                injector.kill_nodes(servers[1:])
                if rng.random() < 0.5:
                    late_start.enter_context(injector.disable_nodes("kill", servers[1:2]))
                    leave.close()
                    servers = servers[1:]
                with injector.disable_nodes("kill", servers[1:]):
                    pass
            injector.hold_fault(rng)


def inject_leave_with_data_loss(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """The server on leave, or another, returns with an old image or a blank device."""
    if not injector.pool.wait_until_redundant(30, injector.stop_event.is_set):
        return
    victim = rng.choice(servers[:2])
    image_path = copy_device(injector, victim) if rng.random() < 0.7 else None
    if image_path:
        injector.stop_event.wait(OLD_IMAGE_SECONDS)
        if not injector.pool.wait_until_redundant(30):
            return
    # Until the leave ends, the victim may lack data that only the server on leave has.
    with injector.record_interval("data_loss", [victim]):
        with injector.disable_nodes("leave", servers[:1]):
            injector.stop_event.wait(rng.uniform(0, 3))
            with contextlib.ExitStack() as stack:
                if victim != servers[0]:
                    stack.enter_context(injector.disable_nodes("kill", [victim]))
                if image_path:
                    restore_device(injector, victim, image_path)
                else:
                    injector.pool.erase_device(victim)
            injector.hold_fault(rng)
    injector.pool.wait_until_redundant(60)


def inject_image(injector: "FaultInjector", servers: list[str], rng: random.Random) -> None:
    """A server returns with an image that is a few journal segments old, and that may be from
    before or during a catch-up. Its partners keep running, so they may accept its cursors."""
    server, verbs = injector.damaged_server or servers[0], ["leave", "kill", "pause"]
    for step in rng.choice([["copy"], ["outage", "copy"], ["copy", "outage"]]):
        if step == "copy":
            image_path = copy_device(injector, server)
        else:
            with injector.disable_nodes(rng.choice(verbs), [server]):
                injector.stop_event.wait(rng.uniform(0, 3))
        time.sleep(rng.choice([0, 0.3, 1, 2, 3]))
    if injector.pool.wait_until_redundant(30, stable_seconds=0):
        with injector.disable_nodes(rng.choice(verbs[:2]), [server]):
            restore_device(injector, server, image_path)
        injector.pool.wait_until_redundant(60)


def inject_recent_image(injector: "FaultInjector", servers: list[str], rng: random.Random) -> None:
    """All servers crash. One starts without its last writes, whose position etcd does not have,
    and another starts late. Only the hosts' replay logs then know of those writes."""
    if not injector.pool.wait_until_redundant(30, injector.stop_event.is_set):
        return
    with contextlib.ExitStack() as late_start:
        with injector.control_lock, injector.disable_nodes("kill", injector.nodes["etcd"]):
            image_path = copy_device(injector, servers[0])
            time.sleep(rng.choice([0.05, 0.3, 1]))
            late_start.enter_context(injector.record_interval("crash", servers))
            injector.kill_nodes(servers)
            restore_device(injector, servers[0], image_path)
        injector.stop_event.wait(rng.choice([0, 2, 5]))
        late_start.enter_context(injector.disable_nodes("kill", servers[1:2]))
        with injector.disable_nodes("kill", [servers[0], *servers[2:]]):
            pass
        injector.stop_event.wait(rng.uniform(4, 12))
    injector.pool.wait_until_redundant(60)


def inject_short_pauses(injector: "FaultInjector", servers: list[str], rng: random.Random) -> None:
    """Up to two servers lose most of their time in short pauses, as on an overcommitted machine."""
    victims = servers[: rng.randint(1, 2)]
    with injector.record_interval("slow", victims):
        deadline = time.monotonic() + rng.uniform(3, 20)
        while time.monotonic() < deadline and not injector.stop_event.is_set():
            with injector.pool.suspend_processes(victims):
                time.sleep(rng.uniform(0.05, 0.4))
            time.sleep(rng.uniform(0, 0.1))


def inject_slowness_with_failure(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """One or two devices are slow until their servers can be on leave. Then any server fails."""
    slow_servers = servers[: rng.randint(1, 2)]
    with injector.record_interval("slow", slow_servers):
        injector.pool.control_nodes("slow", *slow_servers, "--speed", rng.choice([0.03, 0.1]))
        injector.stop_event.wait(rng.uniform(6, 12))
        verb = rng.choice(["kill", "leave", "pause", "isolate"])
        with injector.disable_nodes(verb, [rng.choice(servers)]):
            injector.hold_fault(rng)
        injector.pool.control_nodes("slow", *slow_servers, "--speed", 1)


def inject_metadata_damage(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """Corrupts a few sectors of commit headers, checkpoints or index runs, and restarts the server.
    The faults must include "damage", so that no other server loses data."""
    server = injector.damaged_server
    with injector.disable_nodes(rng.choice(["kill", "leave"]), [server]):
        words = numpy.memmap(injector.pool.get_storage_path(server), numpy.uint64, "r+")
        sectors = words.reshape(-1, 64)
        is_candidate = (sectors[:, 0] != numpy.uint64(STAMP_MAGIC)) & sectors.any(axis=1)
        candidates = is_candidate.nonzero()[0].tolist()
        with injector.record_interval("damage", [server]):
            for sector in rng.sample(candidates, len(candidates) // 200):
                sectors[sector, rng.randrange(64)] ^= numpy.uint64(1)


def interrupt_conversions(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """Cuts the power of all servers while any store has format 1, after ever longer run times."""
    for attempt in range(1, MAX_CONVERSION_CRASH_COUNT + 1):
        if all(read_store_format(injector.pool, server) == 2 for server in servers):
            return
        with injector.record_interval("crash", servers), injector.disable_nodes("kill", servers):
            formats = [read_store_format(injector.pool, server) for server in servers]
            print(f"power loss {attempt} after the finalization: store formats {formats}")
        time.sleep(rng.uniform(0, 0.3 * attempt))
    raise RuntimeError(f"a store has format 1 after {MAX_CONVERSION_CRASH_COUNT} restarts")


def inject_version_change(
    injector: "FaultInjector", servers: list[str], rng: random.Random
) -> None:
    """Restarts every node with the other release. Finalizes the upgrade at the third call."""
    pool = injector.pool
    if not pool.released_nodes and injector.version_change_count >= 3:
        return
    injector.version_change_count += 1
    is_upgrade = bool(pool.released_nodes)
    nodes = [
        node
        for role in ("manager", "coordinator", "server", "host")
        for node in injector.nodes[role]
    ]
    with injector.host_lock, injector.control_lock:
        for node in nodes if is_upgrade else reversed(nodes):
            pool.wait_until_redundant(60)
            with injector.disable_nodes("leave", [node]):
                (pool.released_nodes.discard if is_upgrade else pool.released_nodes.add)(node)
        if injector.version_change_count == 3:
            pool.migrated_count_before_finalization = len(list_migrated_disks(pool))
            # Every server saves those revocations meanwhile.
            pool.wait_until_redundant(80)
            pool.run_command("wait", "--timeout", 80, check=True)
            with injector.record_interval("finalize", []):
                pool.run_command("upgrade", "finalize", check=True)
            if pool.devices:
                interrupt_conversions(injector, servers, rng)


RESTART_FAULTS: dict[str, Callable[["FaultInjector", list[str], random.Random], None]] = {
    "leave": inject_leave,
    "leave_failure": inject_leave_with_failure,
    "leave_crash": inject_leave_with_crash,
    "leave_loss": inject_leave_with_data_loss,
    "image": inject_image,
    "recent_image": inject_recent_image,
    "short_pauses": inject_short_pauses,
    "slow_failure": inject_slowness_with_failure,
    "metadata_damage": inject_metadata_damage,
    "version": inject_version_change,
}
