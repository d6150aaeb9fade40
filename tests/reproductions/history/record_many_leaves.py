#!/usr/bin/env -S OPENBLAS_NUM_THREADS=1 /usr/bin/python3
"""Records a history while three to five of 12 servers are on leave for their slowness.

Each server has its own address, so that it counts as a machine. The faults hit the only complete
copy, the substitute or the absent server of a group, preferably during a takeover or a return. At
most one store is wiped or rolled back per run. Takes the options of record_history.py, and has its
exit statuses. FLOWDISK_RELEASED_PROGRAM must be release 0.3.0 for the faults "old_committer" and
"downgrade". The fault "takeover" slows the servers in an order that causes one.
"""
import contextlib
import os
import random
import re
import signal
import sys
import threading
import time

from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

import record_history
from fault_injector import FaultInjector
from history_pool import SetupError
from restart_faults import copy_device, restore_device
from space_measurement import measure_space, read_metadata

SERVER_COUNT = 12
DESTRUCTIVE_FAULTS = ("wipe", "rollback", "crash_wipe")


def decode_fields(data):
    """Returns {field number: values} of a protobuf message."""
    fields = {}
    for field in UnknownFieldSet(Empty.FromString(data)):
        fields.setdefault(field.field_number, []).append(field.data)
    return fields


def read_map(pool):
    """Returns {server on leave: served quarters}, and the roles in each group with an absent
    server."""
    fields = decode_fields(read_metadata(pool)["/flowdisk/map"])
    entries = [decode_fields(entry) for entry in fields[5]]
    names = [entry[1][0].decode() for entry in entries]
    leaves = {
        name: entry.get(310, [0])[0] if 5 in entry else 0
        for name, entry in zip(names, entries)
        if 240 in entry
    }
    groups = []
    for group in map(decode_fields, fields[6]):
        members = {
            names[member.get(1, [0])[0]]: member.get(2, [0])[0]
            for member in map(decode_fields, group.get(2, []))
        }
        copies = [name for name, state in members.items() if state == 0]
        if 240 in group and copies:
            absent = names[group[240][0]]
            is_takeover = absent in members and leaves.get(copies[0]) == leaves.get(absent) == 0
            groups.append(
                dict(
                    state="takeover" if is_takeover else "return" if absent in members else "leave",
                    copy=copies[0],
                    absent=absent,
                    substitute=next((name for name in members if name != copies[0]), absent),
                )
            )
    return leaves, groups


def start_pool(pool, options):
    rng = random.Random(options.seed)
    shape = {"servers": SERVER_COUNT, "pool.group_count": rng.choice([96, 240, 480])}
    pool.control_nodes(
        "up",
        *f"--servers {SERVER_COUNT} --hosts 3 --managers 1 --coordinators 1 --etcd 1".split(),
        *f"--server-size {options.server_size} --server-iops 3000".split(),
        *f"--set pool.group_count={shape['pool.group_count']} --set pool.stripe_size=16K".split(),
        check=True,
    )
    path = pool.directory + "/cluster.toml"
    with open(path) as file:
        text = re.sub(
            r'(name = "server-(\d+)"\naddress = )(.*)',
            lambda match: match[1] + re.sub(r"127[.\d]+", f"127.0.1.{int(match[2]) + 1}", match[3]),
            file.read(),
        )
    with open(path, "w") as file:
        file.write(text)
    servers = [f"server-{index}" for index in range(SERVER_COUNT)]
    pool.run_command("config", "generate", path, "--output", pool.directory, check=True)
    pool.control_nodes("kill", *servers, check=True)
    for server in servers:
        pool.run_command("server", "update", server, check=True)
    pool.control_nodes("down", check=True)
    if "old_committer" in options.faults:
        pool.released_nodes.update(servers[:2] + rng.sample(servers[2:], 2))
    for node in pool.list_nodes():
        pool.start_node(node["name"])
    pool.run_command("wait", "--timeout", 60, check=True)
    print(f"seed {options.seed}: {shape}, release on {sorted(pool.released_nodes)}", flush=True)
    return shape


def measure_current_servers(pool, intervals):
    """The checker expects the label of this release, which is longer than that of 0.3.0."""
    space = measure_space(pool, intervals)
    for server in pool.released_nodes:
        space["used_bytes"].pop(server, None)
    return space


class LeaveInjector(FaultInjector):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pause_seconds, self.process_ids = {}, {}
        self.start_time = time.monotonic()

    def log_step(self, text):
        print(f"{time.monotonic() - self.start_time:5.1f} s: {text}", flush=True)

    def refresh_process_ids(self):
        self.process_ids = {node["name"]: node["pid"] for node in self.pool.list_nodes()}

    def starve_server(self, server):
        """Stops `server` for the mean time in `pause_seconds`, and runs it for 60 ms, in turn."""
        rng = random.Random(f"{self.seed}/{server}")
        while not self.stop_event.wait(rng.uniform(0.02, 0.1)):
            process_id, seconds = self.process_ids.get(server), self.pause_seconds.get(server)
            if process_id and seconds:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGSTOP)
                    time.sleep(seconds * rng.uniform(0.5, 1.5))
                    os.kill(process_id, signal.SIGCONT)

    def slow_server(self, server, rng):
        if rng.random() < 0.6:
            self.pause_seconds[server] = rng.choice([0.07, 0.12, 0.2])
        else:
            self.pause_seconds[server] = 0
            self.pool.control_nodes("slow", server, "--speed", rng.choice([0.05, 0.1]))

    def wait_for_group(self, states, timeout):
        """Returns the leaves, and the groups in the first of `states` that any group has."""
        deadline = time.monotonic() + timeout
        while True:
            leaves, groups = {}, []
            with contextlib.suppress(SetupError):
                leaves, groups = read_map(self.pool)
            matches = [group for group in groups if group["state"] in states]
            if matches and len(leaves) >= 3:
                return leaves, matches
            if time.monotonic() > deadline or self.stop_event.wait(0.05):
                return leaves, groups

    @contextlib.contextmanager
    def restart_nodes(self, verb, nodes):
        self.process_ids = {
            name: value for name, value in self.process_ids.items() if name not in nodes
        }
        with self.disable_nodes(verb, nodes):
            yield
        self.refresh_process_ids()

    def inject_leave_fault(self, fault, victim, rng):
        servers = self.nodes["server"]
        if fault in ("kill", "pause", "leave", "wipe"):
            with self.restart_nodes(fault, [victim]):
                self.hold_fault(rng)
        elif fault == "rollback":
            with self.restart_nodes("kill", [victim]):
                restore_device(self, victim, f"{self.pool.directory}/{victim}.image")
        elif fault in ("crash", "crash_wipe"):
            nodes = sum(self.nodes.values(), [])
            self.process_ids = {}
            with self.record_interval("crash", nodes):
                self.kill_nodes(nodes)
                if fault == "crash_wipe":
                    self.pool.erase_device(victim)
                with self.restart_nodes("kill", nodes):
                    pass
        elif fault in ("rolling", "downgrade"):
            for server in servers if fault == "downgrade" else rng.sample(servers, 6):
                with self.restart_nodes("leave", [server]):
                    if fault == "downgrade":
                        self.pool.released_nodes.add(server)
                result = self.pool.run_command("wait", "--timeout", 5)
                self.log_step(f"{server}: {read_map(self.pool)[0]} {result.stderr.strip()}")
                if self.stop_event.is_set():
                    break

    def provoke_takeover(self, rng):
        """Three servers depart and then have only short pauses. Two that are much slower follow."""
        servers = rng.sample(self.nodes["server"], 5)
        for server in servers[:3]:
            self.pause_seconds[server] = 0.25
        self.wait_for_group(["leave"], 15)
        self.pause_seconds.update(dict.fromkeys(servers[:3], 0.03) | dict.fromkeys(servers[3:], 0))
        self.pool.control_nodes("slow", *servers[3:], "--speed", 0.05)

    def run_faults(self):
        rng, servers = random.Random(self.seed), self.nodes["server"]
        faults = [fault for fault in self.faults if fault not in ("old_committer", "takeover")]
        if "rollback" in faults:
            for server in servers:
                copy_device(self, server)
        self.refresh_process_ids()
        with self.record_interval("slow", servers):
            if is_takeover_due := "takeover" in self.faults:
                self.provoke_takeover(rng)
            else:
                for server in rng.sample(servers[2:], rng.randint(4, 5)):
                    self.slow_server(server, rng)
                self.wait_for_group(["leave"], 15)
            while faults and not self.stop_event.is_set():
                state = rng.choice(["takeover", "takeover", "return", "leave"])
                if is_takeover_due:
                    state, is_takeover_due = "takeover", False
                elif state == "return":
                    recovered = rng.choice(sorted(self.pause_seconds))
                    self.slow_server(rng.choice(sorted({*servers} - {*self.pause_seconds})), rng)
                    del self.pause_seconds[recovered]
                    self.pool.control_nodes("slow", recovered, "--speed", 1)
                leaves, groups = self.wait_for_group([state], 10)
                if not groups:
                    self.log_step(f"no group has an absent server; leaves {leaves}")
                    continue
                group, role = rng.choice(groups), rng.choice(
                    ["copy", "copy", "copy", "absent", "substitute"]
                )
                fault = rng.choice(faults)
                if fault in DESTRUCTIVE_FAULTS:
                    faults = [other for other in faults if other not in DESTRUCTIVE_FAULTS]
                elif fault == "downgrade":
                    faults.remove(fault)
                self.log_step(f"FAULT {fault} {role} {group['state']} {group[role]}; {leaves}")
                self.inject_leave_fault(fault, group[role], rng)
                self.stop_event.wait(rng.uniform(1, 6))
            self.stop_event.wait()
            self.pool.control_nodes("slow", *servers, "--speed", 1)

    def start_threads(self, pause):
        def run_faults():
            try:
                self.run_faults()
            except Exception as error:
                self.errors.append(repr(error))

        threads = [threading.Thread(target=run_faults, daemon=True)] * bool(self.faults)
        threads += [
            threading.Thread(target=self.starve_server, args=[server], daemon=True)
            for server in self.nodes["server"]
        ]
        for thread in threads:
            thread.start()
        return threads


record_history.PROFILES["all"] = dict(
    faults="kill,kill,pause,leave,crash,wipe,wipe,rollback,crash_wipe",
    disks="hot,mixed,trimmer,cold",
    actions="",
    long_share=0.25,
    server_size="128M",
)
record_history.start_pool, record_history.FaultInjector = start_pool, LeaveInjector
record_history.measure_space = measure_current_servers
sys.exit(record_history.main())
