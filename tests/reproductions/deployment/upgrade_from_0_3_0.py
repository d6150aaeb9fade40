#!/usr/bin/python3
"""A pool of release 0.3.0 ($FLOWDISK_278259CF) upgrades node by node, goes back and upgrades again.

Two checked workloads and two readers of one aggregated limit run throughout. Each pass restarts the
nodes in a random order (--seed). While the pool is mixed, each pass takes snapshots, clones and
exports, changes the leader and restores the metadata, with the commands of both releases in turn.
At the end, the backup and the exported chain of 0.3.0 must open. --control stays on 0.3.0."""

import bisect
import os
import random
import shutil
import signal
import threading
import time

from deployed_cluster import NbdConnection, SetupError, log_message, run_script, wait_until
from local_pool import get_option
from restore_steps import restore_metadata

RELEASED_PROGRAM = os.environ["FLOWDISK_278259CF"]
MIB = 1 << 20
BLOCK_BYTES = 4096
LIMIT_IOPS = 100
WINDOW_SECONDS = 5
MAX_STALL_SECONDS = 10


class BrokenPromiseError(Exception):
    pass


def read_disk(socket_path, byte_count):
    connection = NbdConnection(socket_path, 30)
    with connection.socket:
        return b"".join(
            connection.execute_request(connection.READ, offset, MIB)
            for offset in range(0, byte_count, MIB)
        )


class LimitedReader:
    """Reads one block at a time, and records the time of each completion."""

    def __init__(self, socket_path):
        self.completion_times, self.error = [], None
        self.connection = NbdConnection(socket_path)
        threading.Thread(target=self.issue_reads, daemon=True).start()

    def issue_reads(self):
        try:
            while True:
                self.connection.execute_request(self.connection.READ, 0, BLOCK_BYTES)
                self.completion_times.append(time.monotonic())
        except OSError as error:
            self.error = error


class UpgradeScenario:
    def __init__(self, pool, new_program):
        self.pool, self.new_program = pool, new_program
        self.random = random.Random(get_option("--seed", 1))
        self.contents = bytearray(4 * MIB)
        self.snapshots, self.clones, self.exports = {}, {}, []
        self.detached_clones, self.readers = {}, []

    def retry_command(self, *arguments):
        """Repeats a command that waits for the nodes' reports or for a client's disconnection."""
        if not wait_until(
            lambda: self.pool.run_command(*arguments, check=False).returncode == 0, 20
        ):
            self.pool.run_command(*arguments)

    def attach_disk(self, name, host):
        uri = self.pool.run_command("disk", "attach", name, "--host", host).stdout.strip()
        return uri.partition("?socket=")[2]

    def check_contents(self, name, socket_path, expected):
        if read_disk(socket_path, len(expected)) != expected:
            raise BrokenPromiseError(f"expected the acknowledged data in {name}, got other data")

    def write_blocks(self, socket_path, contents):
        connection = NbdConnection(socket_path, 30)
        with connection.socket:
            for _ in range(24):
                offset = BLOCK_BYTES * self.random.randrange(len(contents) // BLOCK_BYTES)
                data = self.random.randbytes(BLOCK_BYTES)
                connection.execute_request(connection.WRITE, offset, BLOCK_BYTES, data)
                contents[offset : offset + BLOCK_BYTES] = data

    def start_load(self):
        pool = self.pool
        pool.run_command("policy", "create", "shared", "--type=aggregated", f"--limit={LIMIT_IOPS}")
        for host in pool.list_names("hosts"):
            pool.start_workload(
                pool.create_attached_disk(f"guest-{host}", host), byte_count=4 * MIB
            )
            path = pool.create_attached_disk(f"limited-{host}", host, options=["--policy=shared"])
            self.readers.append(LimitedReader(path))
        self.origin_path = pool.create_attached_disk("origin", size=len(self.contents))

    def create_snapshot(self):
        self.write_blocks(self.origin_path, self.contents)
        name = f"s{len(self.snapshots)}"
        self.retry_command("snapshot", "create", f"origin@{name}", f"guest-host-0@{name}")
        self.snapshots[f"origin@{name}"] = bytes(self.contents)
        self.pool.run_command("snapshot", "delete", f"guest-host-0@{name}")
        return f"origin@{name}"

    def create_clone(self):
        snapshot, name = self.create_snapshot(), f"clone-{len(self.clones)}"
        self.pool.run_command("disk", "create", name, "--from", snapshot)
        path = self.attach_disk(name, self.random.choice(self.pool.list_names("hosts")))
        self.clones[name] = path, bytearray(self.snapshots[snapshot])
        self.write_blocks(*self.clones[name])

    def create_detached_clones(self):
        """Checks the clones of the previous pass, and leaves new ones that no host has opened."""
        self.check_detached_clones()
        snapshot = self.create_snapshot()
        template = f"template-{len(self.snapshots)}"
        self.pool.run_command("disk", "create", template, "--from", snapshot, "--reserve-space")
        self.retry_command("snapshot", "create", f"{template}@base")
        self.pool.run_command("disk", "create", f"{template}-clone", "--from", f"{template}@base")
        self.pool.run_command("disk", "resize", template, "--size", len(self.contents) + MIB)
        self.pool.run_command("snapshot", "rollback", f"{template}@base")
        self.detached_clones = dict.fromkeys((template, f"{template}-clone"), bytes(self.contents))

    def check_detached_clones(self):
        for name, expected in self.detached_clones.items():
            self.clones[name] = self.attach_disk(name, "host-1"), bytearray(expected)
            self.write_blocks(*self.clones[name])
        self.check_disks()

    def grow_origin(self):
        self.contents += bytes(MIB)
        self.pool.run_command("disk", "resize", "origin", "--size", len(self.contents))

    def export_snapshot(self):
        snapshot = self.create_snapshot()
        path = self.pool.root / f"export-{len(self.exports)}.qcow2"
        backing = ["--backing", self.exports[-1][0]] if self.exports else []
        self.pool.run_command("snapshot", "export", snapshot, path, "--host=host-1", *backing)
        self.exports.append((path, self.snapshots[snapshot]))

    def import_chain(self, index=-1):
        path, expected = self.exports[index]
        self.retry_command("disk", "import", "imported", path, "--host=host-0")
        self.check_contents(path.name, self.attach_disk("imported", "host-1"), expected)
        self.retry_command("disk", "detach", "imported")
        self.pool.run_command("disk", "delete", "imported", "--purge")

    def change_leader(self):
        leader = self.pool.run_json("status")["leader"]
        program = self.pool.launch_options[leader][0]
        self.pool.stop_node(leader, signal.SIGKILL)
        self.pool.run_command("status")
        self.pool.start_node(leader, program)

    def restore_backup(self, backup_path):
        # `restore_metadata` starts each node with `pool.program`.
        programs = {name: self.pool.launch_options[name][0] for name in self.pool.processes}
        start_node = self.pool.start_node
        self.pool.start_node = lambda name: start_node(name, programs[name])
        restore_metadata(self.pool, backup_path)
        del self.pool.start_node

    def restore_new_backup(self):
        backup_path = self.pool.root / "mixed.json"
        self.pool.run_command("metadata", "backup", backup_path)
        self.pool.program = self.random.choice((RELEASED_PROGRAM, self.new_program))
        self.restore_backup(backup_path)

    def check_load(self, step):
        for workload in self.pool.workloads:
            stall = workload.take_longest_stall()
            if workload.failures or stall > MAX_STALL_SECONDS:
                raise BrokenPromiseError(
                    f"expected no failure and a stall of at most {MAX_STALL_SECONDS} s in {step},"
                    f" got {workload.failures[:3]} and {stall:.1f} s"
                )
        times = sorted(time for reader in self.readers for time in reader.completion_times)
        peak_count = max(
            bisect.bisect_left(times, start + WINDOW_SECONDS) - index
            for index, start in enumerate(times)
        )
        # Each reader may record one completion late.
        max_count = LIMIT_IOPS * WINDOW_SECONDS + len(self.readers)
        errors = [reader.error for reader in self.readers if reader.error]
        if errors or peak_count > max_count:
            raise BrokenPromiseError(
                f"expected at most {max_count} reads per window and no error in {step}, got"
                f" {peak_count} and {errors}"
            )

    def check_disks(self):
        self.check_contents("origin", self.origin_path, self.contents)
        for name, (path, expected) in self.clones.items():
            self.check_contents(name, path, expected)

    def check_snapshots(self):
        for name, expected in self.snapshots.items():
            arguments = "snapshot", "attach", name, "--host=host-1"
            self.retry_command(*arguments)
            uri = self.pool.run_command(*arguments).stdout.strip()
            self.check_contents(name, uri.partition("?socket=")[2], expected)
            self.pool.run_command("snapshot", "detach", name, "--host=host-1", "--force")

    def switch_nodes(self, program):
        pool = self.pool
        names = pool.list_names("managers", "coordinators", "servers", "hosts")
        actions = [
            self.create_clone,
            self.create_detached_clones,
            self.grow_origin,
            self.export_snapshot,
            self.import_chain,
            self.change_leader,
            self.restore_new_backup,
            self.check_snapshots,
        ]
        self.random.shuffle(names)
        self.random.shuffle(actions)
        # The pool is no longer mixed after the last restart.
        for name, action in zip(names, [*actions, self.check_snapshots], strict=True):
            pool.program = self.random.choice((RELEASED_PROGRAM, self.new_program))
            step = f"the restart of {name} with {program}, then {action.__name__}"
            log_message(f"{step} with {pool.program}")
            pool.restart_node(name, program=program)
            time.sleep(0.5)  # The status reflects the restart.
            pool.wait_until_ready(60)
            action()
            pool.wait_until_ready(60)
            self.check_disks()
            self.check_load(step)

    def run_passes(self, backup_path):
        pool = self.pool
        for program in self.new_program, RELEASED_PROGRAM, self.new_program:
            self.switch_nodes(program)
            pool.program = program
            pool.restart_node("etcd-0")
        self.check_detached_clones()
        self.import_chain(1)
        self.import_chain()
        self.restore_backup(backup_path)
        pool.wait_until_ready(60)
        self.check_disks()
        self.check_load("the restore of the backup of 0.3.0")
        for workload in pool.workloads:
            if not workload.stop_requests() or workload.count_wrong_sectors():
                raise BrokenPromiseError(
                    f"expected the acknowledged data in {workload.socket_path}"
                )
        if pool.exit_codes:
            raise BrokenPromiseError(f"expected no exit of a node, got {pool.exit_codes}")


def run_scenario(pool, is_control):
    scenario = UpgradeScenario(pool, RELEASED_PROGRAM if is_control else shutil.which("flowdisk"))
    pool.start_pool()
    scenario.start_load()
    scenario.export_snapshot()
    scenario.export_snapshot()
    scenario.create_clone()
    scenario.create_detached_clones()
    backup_path = pool.root / "released.json"
    pool.run_command("metadata", "backup", backup_path)
    try:
        scenario.run_passes(backup_path)
    except (BrokenPromiseError, SetupError, OSError) as error:
        print(pool.run_command("status", check=False).stdout)
        return True, f"{type(error).__name__}: {error}"
    request_count = sum(workload.completion_count for workload in pool.workloads)
    return False, f"expected 3 passes without a failure, got none in {request_count} requests"


run_script(
    run_scenario,
    program=RELEASED_PROGRAM,
    managers=2,
    coordinators=1,
    servers=4,
    hosts=2,
    server_size="1G",
)
