#!/usr/bin/python3
"""Random combinations of the faults that a replay log must survive (D4, D19, D22).

In each round a client writes, trims and zeroes blocks while etcd is down. All servers crash, one
returns with an image from before those requests, and another starts late. The round chooses what
happens to the agent, its state file, its host, the manager and etcd meanwhile. Every read must
return the last acknowledged value, or wait for the late server.

--seed N and --rounds N select the combinations, and --force NAME=VALUE,... fixes some choices.
--servers N sets the size of the pool. --overflow adds enough writes that the log drops those
requests (STALE-23).
--kill-holder also ends the socket holder at the crash. With agent=frozen, that is outside the fault
model, and shows that this script detects a stale read.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time

import nbd
import psutil
from local_pool import (
    BLOCK_BYTES,
    MIB,
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    create_block,
    get_option,
    poll_requests,
    read_labels,
    reconnect_nbd,
    run_script,
    start_write,
)

OFFSETS = [stripe * STRIPE_BYTES + block * BLOCK_BYTES for stripe in range(24) for block in (0, 1)]
# The fault model requires one second between the crash and the host's power loss.
LOCAL_SAVE_SECONDS = 2.5
# A manager must be elected and store the log.
REMOTE_SAVE_SECONDS = 10
# The replay log holds 262,144 writes.
OVERFLOW_BYTES = 140 * MIB
CHOICES = dict(
    snapshot=["no", "no", "yes"],
    earlier_stall=["no", "yes"],
    state_file=["writable", "writable", "blocked"],
    agent=["running", "running", "killed", "stopped", "frozen", "frozen", "resumed", "thawed_kill"],
    power_loss=["yes", "yes", "yes", "no"],
    manager=["up", "down"],
    interrupted_start=["no", "no", "yes"],
    etcd_at_start=["up", "up", "down"],
    rollback=["yes", "yes", "yes", "no"],
    move=["no", "no", "detach", "force"],
    later_power_loss=["no", "no", "yes"],
    later_snapshot=["no", "yes"],
    # The late server may then be a substitute. It needs a fourth server.
    earlier_failure=["no", "yes"],
    # The late server may also start with the others, and stay or crash again.
    late_start=["yes", "yes", "no", "crash"],
)


class WrongAnswer(Exception):
    pass


def check_labels(uri: str, expected: dict[int, str], step: str, may_wait: bool) -> None:
    labels = dict(zip(OFFSETS, read_labels(reconnect_nbd(uri), OFFSETS, 9 if may_wait else 60)))
    print(f"  {step}: {list(labels.values()).count('timeout')} of {len(labels)} reads wait")
    if wrong_reads := {
        offset: (expected[offset], label)
        for offset, label in labels.items()
        if label != expected[offset] and not (may_wait and label == "timeout")
    }:
        raise WrongAnswer(f"{step}: offset: (expected, read) {wrong_reads}")


class ReplayTest:
    def __init__(self, pool: LocalPool, seed: int) -> None:
        self.pool, self.rng, self.host = pool, random.Random(seed), "host-0"
        self.uri = pool.create_attached_disk("vm", "256M")
        self.labels = dict.fromkeys(OFFSETS, "zeros")
        self.request_count = 0

    def start_request(self, handle: nbd.NBD) -> int:
        offset = self.rng.choice(OFFSETS)
        self.request_count += 1
        if self.rng.random() < 0.7:
            self.labels[offset] = f"write {self.request_count}"
            return start_write(handle, create_block(self.labels[offset]), offset)
        self.labels[offset] = "zeros"
        return self.rng.choice([handle.aio_trim, handle.aio_zero])(BLOCK_BYTES, offset)

    def change_blocks(self, handle: nbd.NBD, count: int, late_server: str = "") -> None:
        for _ in range(count):
            cookie = self.start_request(handle)
            poll_requests(handle, 15)
            if handle.aio_in_flight() and late_server:
                print(f"  a write waits for {late_server}")
                self.start_nodes(late_server)
            poll_requests(handle, 60)
            if not handle.aio_command_completed(cookie):
                raise WrongAnswer("expected a write to complete within 75 s")

    def check_blocks(self, step: str, may_wait: bool) -> None:
        check_labels(self.uri, self.labels, step, may_wait)

    def check_snapshot(self, name: str, expected: dict[int, str], may_wait: bool) -> None:
        target = [name, "--host", "host-2"]
        uri = self.pool.run("snapshot", "attach", *target).stdout.strip()
        check_labels(uri, expected, f"snapshot {name}", may_wait)
        self.pool.run("snapshot", "detach", *target, "--force", check=False)

    def overflow_log(self) -> None:
        command = "fio --name=overflow --thread --ioengine=nbd --rw=write --bs=512 --iodepth=128"
        options = [f"--uri={self.uri}", f"--offset={4 * MIB}", f"--size={OVERFLOW_BYTES}"]
        subprocess.run(command.split() + options, stdout=subprocess.DEVNULL, check=True)

    def start_nodes(self, *nodes: str) -> None:
        if stopped_nodes := set(nodes) - set(self.pool.get_process_ids()):
            self.pool.control("start", *stopped_nodes)

    def get_agent(self) -> psutil.Process:
        return psutil.Process(self.pool.get_process_ids()[self.host])

    def cut_host_power(self) -> None:
        self.pool.simulate_power_loss({self.host: self.get_agent().pid})

    def crash_servers(self, choices: dict[str, str]) -> None:
        """Ends with the host's power loss, if there is one."""
        pool, agent, fate = self.pool, self.get_agent(), choices["agent"]
        holders, process_ids = agent.children(), pool.get_process_ids()
        if fate not in ("running", "stopped"):
            agent.suspend()
        elif "--kill-holder" in sys.argv:
            raise SetupError(f"--kill-holder excludes agent={fate}, which replaces its holder")
        if "--kill-holder" in sys.argv:
            holders[0].kill()
        victims = pool.servers + [self.host] * (fate == "killed")
        pool.crash_nodes({name: process_ids[name] for name in victims if name in process_ids})
        if fate == "stopped":
            pool.control("stop", self.host)
        elif fate in ("resumed", "thawed_kill"):
            time.sleep(self.rng.uniform(0.3, 1.5))
            agent.resume()
            time.sleep(self.rng.uniform(0, 4))
            if fate == "thawed_kill":
                pool.control("kill", self.host)
        is_saved_remotely = choices["state_file"] == "blocked" and fate in ("running", "resumed")
        if is_saved_remotely:
            self.start_nodes("etcd-0")
        time.sleep(REMOTE_SAVE_SECONDS if is_saved_remotely else LOCAL_SAVE_SECONDS)
        if choices["power_loss"] == "no":
            if fate == "frozen":
                agent.resume()
        elif self.host in pool.get_process_ids():
            self.cut_host_power()
        else:
            for holder in holders:
                with contextlib.suppress(psutil.NoSuchProcess):
                    holder.kill()
            pool.erase_host_memory({self.host: agent.pid})

    def run_round(self, choices: dict[str, str]) -> None:
        pool, rng, image_path = self.pool, self.rng, self.pool.root / "image"
        restarted_server, late_server, *other_servers = rng.sample(pool.servers, len(pool.servers))
        if choices["earlier_failure"] == "yes" and len(other_servers) > 1:
            pool.control("kill", other_servers[0])
            pool.wait_for_rebuild(len(pool.servers) - 1)
        handle = reconnect_nbd(self.uri)
        self.change_blocks(handle, 40)
        if choices["snapshot"] == "yes":
            pool.run("snapshot", "create", f"vm@s{self.request_count}")
        time.sleep(2)
        blocking_path = pool.directory / "state" / self.host / "host.state.new"
        if choices["state_file"] == "blocked":
            blocking_path.mkdir()
        pool.control("kill", "etcd-0")
        if choices["earlier_stall"] == "yes":
            self.change_blocks(handle, 10)
            os.kill(self.get_agent().pid, signal.SIGSTOP)
            time.sleep(1.2)
            os.kill(self.get_agent().pid, signal.SIGCONT)
        pool.control("pause", restarted_server)
        shutil.copyfile(pool.get_device_path(restarted_server), image_path)
        pool.control("resume", restarted_server)
        self.change_blocks(handle, rng.choice([5, 20, 60]))
        if "--overflow" in sys.argv:
            self.overflow_log()
        self.crash_servers(choices)
        del handle
        if choices["manager"] == "down":
            pool.control("kill", "manager-0")
        self.start_nodes("etcd-0")
        if choices["interrupted_start"] == choices["power_loss"] == "yes":
            self.start_nodes(self.host)
            time.sleep(rng.choice([0, 0.3, 1, 4]))
            self.cut_host_power()
        if choices["rollback"] == "yes":
            shutil.copyfile(image_path, pool.get_device_path(restarted_server))
        late_servers = {late_server} if choices["late_start"] == "yes" else set()
        self.start_nodes(*(set(pool.servers) - late_servers))
        if choices["etcd_at_start"] == "down":
            time.sleep(8)  # Covers the joins, and the eviction of the late server.
            pool.control("kill", "etcd-0")
        self.start_nodes(self.host)
        if choices["late_start"] == "crash":
            time.sleep(rng.uniform(0, 1.5))
            pool.control("kill", late_server)
        if choices["move"] != "no" and choices["manager"] == choices["etcd_at_start"] == "up":
            self.move_disk(choices["move"] == "force")
        self.check_blocks("after the restart", may_wait=True)
        self.start_nodes("etcd-0")
        snapshot, snapshot_labels = f"vm@later{self.request_count}", None
        if choices["later_snapshot"] == "yes" and choices["manager"] == "up":
            if pool.run("snapshot", "create", snapshot, check=False).returncode == 0:
                snapshot_labels = dict(self.labels)
                self.check_snapshot(snapshot, snapshot_labels, may_wait=True)
        self.change_blocks(reconnect_nbd(self.uri), 10, late_server)
        if choices["later_power_loss"] == "yes":
            time.sleep(LOCAL_SAVE_SECONDS)
            self.cut_host_power()
            self.start_nodes(self.host)
            self.check_blocks("after a later power loss", may_wait=True)
        if blocking_path.is_dir():
            blocking_path.rmdir()
        self.start_nodes(late_server, "manager-0")
        self.check_blocks("with all servers", may_wait=False)
        pool.wait_until_ready(200)
        self.check_blocks("in the healed pool", may_wait=False)
        if snapshot_labels:
            self.check_snapshot(snapshot, snapshot_labels, may_wait=False)

    def move_disk(self, is_forced: bool) -> None:
        """The former host runs and reaches the manager, as D4 requires."""
        reconnect_nbd(self.uri).shutdown()
        time.sleep(8)
        if not is_forced and self.pool.run("disk", "detach", "vm", check=False).returncode:
            return
        former_host, self.host = self.host, "host-1" if self.host == "host-0" else "host-0"
        self.uri = self.pool.attach_disk("vm", self.host, *["--force"] * is_forced)
        self.pool.run("disk", "detach", "vm", "--host", former_host, check=False)


def main(_is_control: bool) -> tuple[bool, str]:
    seed, round_count = get_option("--seed", 1), get_option("--rounds", 3)
    forced = dict(pair.split("=") for pair in get_option("--force", "").split(",") if pair)
    if unknown := [pair for pair in forced.items() if pair[1] not in CHOICES.get(pair[0], [])]:
        raise SetupError(f"--force {unknown}: expected choices of {CHOICES}")
    server_count, size = get_option("--servers", 3), "1G" if "--overflow" in sys.argv else "32M"
    with LocalPool(servers=server_count, server_iops=0, server_size=size, hosts=3) as pool:
        test = ReplayTest(pool, seed)
        for index in range(round_count):
            rng = random.Random(f"{seed}/{index}")
            choices = {name: rng.choice(values) for name, values in CHOICES.items()} | forced
            print(f"round {index}: {choices}", flush=True)
            try:
                test.run_round(choices)
            except WrongAnswer as error:
                return True, f"round {index}, {error}"
    return False, f"expected no wrong read in {round_count} rounds, got none"


run_script(main)
