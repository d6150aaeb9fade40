#!/usr/bin/env -S OPENBLAS_NUM_THREADS=1 /usr/bin/python3
"""Runs families of disks, snapshots and clones under random faults, and checks their record.

It needs what record_history.py needs, and uses its pool and faults, plus faults of a host's power
and directories, short pauses of any node, and the abandonment of a wiped server. Its clients can
stop, save and migrate their vhost-user rings, and resend their NBD requests. Do not combine the
faults "restore" and "host_wipe": an attachment that follows the backup is then lost, as documented.
Exits with 1 for a violation, 0 for none, and 2 if the set-up failed.
"""
import argparse
import contextlib
import multiprocessing
import os
import pathlib
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import psutil

import check_families
import check_history
import family_recorder
import fault_injector
import record_history
import restart_faults
from family_recorder import SHARED_LIMIT, SHARED_POLICY, FamilyRecorder, MetadataState
from history_pool import LocalPool, SetupError, enter_network_namespace

ACTIONS = (
    "scan,backup,reconnect,force,migrate,migrate,reattach,rollback,recover,purge,resize,policy"
)
# A forced attachment beside a stopped agent, and a host's power loss, are outside D4.
REPLAY_ACTIONS = "scan,scan,backup,reconnect,migrate,migrate,reattach,rollback,purge"
HOST_FAULTS = "host_kill,host_stop,host_pause,host_doubt,host_doubt,host_holder,host_power,host_cut"
RING_ACTIONS = "stop_rings,save_guest,migrate_guest"
LEAVE_FAULTS = "leave,leave_failure,leave_crash,leave_loss"
DEFAULTS = dict(
    families="small,medium,trimmer",
    actions=ACTIONS,
    pause=4,
    long_share=0.05,
    server_size="512M",
    lost_servers=0,
)
PROFILES = {
    "merges": dict(faults=f"chain,chain,double,crash,leave_failure,{HOST_FAULTS},manager"),
    "images": dict(
        faults=f"image,image,rollback,wipe,{LEAVE_FAULTS},{HOST_FAULTS},manager",
        families="cold,small,trimmer",
        pause=3,
    ),
    "replays": dict(
        faults="recent_image,recent_image,leave,host_kill,host_stop,manager",
        actions=REPLAY_ACTIONS,
        families="cold,small,trimmer",
        pause=3,
        long_share=0,
    ),
    "handovers": dict(
        faults="late_image",
        families="restless,restless,restless",
        pause=2,
        actions="scan,migrate,migrate,reattach,reattach,force,recover,rollback,purge",
    ),
    "must_fail": dict(faults="total_rollback", families="restless,small", actions="scan", pause=12),
    "damage": dict(faults=f"damage,damage,metadata_damage,kill,chain,crash,leave,{HOST_FAULTS}"),
    "power": dict(
        faults=f"crash,crash,chain,leave_crash,device_failure,device_hang,{HOST_FAULTS}",
        server_size="256M",
        families="small,tiny,trimmer",
    ),
    "full": dict(
        faults="kill,pause,leave,leave_failure,wipe,crash,host_kill,host_doubt,manager",
        families="filler,reserved,medium,trimmer",
        server_size="96M",
        actions="scan,backup,reconnect,force,migrate,reattach,rollback,purge",
    ),
    "limits": dict(
        faults=f"kill,pause,leave,crash,{HOST_FAULTS},host_wipe,host_isolate,managers",
        families="limited,limited,limited",
        actions=ACTIONS + ",policy,rollback",
    ),
    "membership": dict(faults=f"replace,drain,abandon,wipe,kill,leave,{HOST_FAULTS},manager"),
    "network": dict(
        faults="partition,lossy,isolate,slow,short_pauses,slow_failure,host_partition,"
        "host_isolate,host_cut,host_doubt,coordinator,reset,etcd,manager",
        long_share=0.3,
    ),
    "loss": dict(
        faults=f"chain,double,crash,image,rollback,wipe,{LEAVE_FAULTS},host_doubt,host_kill",
        families="cold,small,trimmer",
        lost_servers=2,
        pause=3,
    ),
    "upgrade": dict(
        faults="version,version,leave,crash,device_failure",
        pause=1,
        long_share=0,
        families="small,tiny,trimmer",
        server_size="128M",
    ),
    "rings": dict(
        faults=f"stall,stall,stall,double,crash,slow,leave,{HOST_FAULTS}",
        pause=2,
        actions=f"{RING_ACTIONS},{RING_ACTIONS},backup,scan,reattach,force",
        families="guest,guest,limited_guest",
    ),
    "resends": dict(
        faults=f"stall,double,chain,crash,leave,host_holder,host_holder,{HOST_FAULTS}",
        pause=2,
        actions="resend,resend,resend,resend,backup,scan,migrate,reattach,force",
        families="guest,restless,limited_guest",
    ),
    "suspensions": dict(
        faults=f"stall,kill,manager,host_isolate,host_partition,host_kill,{HOST_FAULTS}",
        pause=3,
        actions=f"{RING_ACTIONS},suspend,suspend,suspend,resend,force_detach,detach_in_use,migrate",
        families="limited_guest,limited_guest,guest",
    ),
    "host_files": dict(
        faults="jitter,jitter,manager,stall,kill,host_unlink,host_read_only,host_read_only,"
        "host_doubt",
        pause=2,
        actions=f"{RING_ACTIONS},resend,reconnect,backup,force,force_detach,migrate,reattach,"
        "resize",
        families="limited_guest,restless,guest",
    ),
    "restores": dict(
        faults="restore,restore,restore,kill,pause,leave,crash,host_kill,host_doubt",
        actions=f"{RING_ACTIONS},resend,scan,force,migrate,reattach,rollback,purge",
        families="restless,restless,small",
        pause=3,
        long_share=0,
    ),
    "large": dict(
        faults=f"chain,crash,{LEAVE_FAULTS},{HOST_FAULTS}", families="large,small", server_size="1G"
    ),
}


class FamilyFaultInjector(fault_injector.FaultInjector):
    metadata: MetadataState

    def enter_metadata_step(self, step):
        """Returns whether every family has confirmed `step` before the end of the load."""
        self.metadata.step.value = step
        while not (self.metadata.is_confirmed() or self.stop_event.wait(0.1)):
            pass
        return self.metadata.is_confirmed()

    def restore_metadata(self):
        """Takes a backup, and restores it after further changes of disks and snapshots."""
        path, rng = self.pool.directory + "/metadata.json", self.direction_random
        try:
            if not self.enter_metadata_step(family_recorder.BACKUP_RUNNING):
                return
            self.pool.run_command("metadata", "backup", path, check=True)
            self.enter_metadata_step(family_recorder.BACKUP_TAKEN)
            self.stop_event.wait(rng.uniform(1, 12))
            if self.enter_metadata_step(family_recorder.RESTORE_RUNNING):
                time.sleep(2)  # The servers store a revocation within a second.
                super().restore_metadata()
        finally:
            self.enter_metadata_step(family_recorder.NO_BACKUP)

    def inject_control_fault(self, fault, rng):
        if fault != "jitter":
            return super().inject_control_fault(fault, rng)
        # Pauses below every timeout, which reorder the messages of different nodes.
        process_ids = [node["pid"] for node in self.pool.list_nodes() if node["pid"]]
        with self.record_interval(fault, []), contextlib.suppress(psutil.NoSuchProcess):
            processes = [psutil.Process(process_id) for process_id in process_ids]
            deadline = time.monotonic() + rng.uniform(3, 15)
            while time.monotonic() < deadline and not self.stop_event.is_set():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if (process := rng.choice(processes)).status() != psutil.STATUS_STOPPED:
                        process.suspend()
                        time.sleep(rng.uniform(0.005, 0.09))
                        process.resume()
                time.sleep(0.002)

    def inject_host_fault(self, fault, rng):
        if fault not in HOST_INJECTORS:
            return super().inject_host_fault(fault, rng)
        with self.host_lock:
            HOST_INJECTORS[fault](self, rng.choice(self.nodes["host"]), rng)

    def restart_agent_or_wait(self, host, rng):
        self.stop_event.wait(rng.uniform(0, 2))
        if verb := rng.choice(["kill", "stop", None]):
            with self.disable_nodes(verb, [host]):
                self.stop_event.wait(rng.uniform(0, 1))
        self.hold_fault(rng)

    def delete_socket_directory(self, host, rng):
        with self.record_interval("deleted_sockets", [host]):
            path = self.pool.read_config()["socket_directory"].format(name=host)
            shutil.rmtree(path, ignore_errors=True)
            self.restart_agent_or_wait(host, rng)

    def protect_state_directory(self, host, rng):
        """Makes the directory read-only in this process's private mount namespace."""
        path = f"{self.pool.directory}/state/{host}"
        with self.record_interval("read_only_state", [host]):
            subprocess.run(["mount", "--bind", "--read-only", path, path], check=True)
            try:
                self.restart_agent_or_wait(host, rng)
            finally:
                subprocess.run(["mount", "-o", "remount,bind,rw", path], check=True)
                subprocess.run(["umount", "--lazy", path], check=True)

    def cut_host_power(self, host, rng):
        [process_id] = [node["pid"] for node in self.pool.list_nodes() if node["name"] == host]
        holders = psutil.Process(process_id).children()
        # The inode number of a mapped System V segment is its id.
        mappings = pathlib.Path(f"/proc/{process_id}/maps").read_text().splitlines()
        segment_ids = {line.split()[4] for line in mappings if " /SYSV" in line}
        with self.record_interval("power_loss", [host]):
            for holder in holders:
                holder.suspend()
            with self.disable_nodes("kill", [host]):
                for holder in holders:
                    holder.kill()
                for segment_id in segment_ids:
                    subprocess.run(["ipcrm", "--shmem-id", segment_id], check=True)
                shutil.rmtree(self.pool.read_config()["socket_directory"].format(name=host))
                self.hold_fault(rng)


def inject_abandonment(injector, servers, rng):
    """Wipes a server of a redundant pool, and removes it without `--accept-data-loss`."""
    if len(servers) < 4 or not injector.pool.wait_until_redundant(30, injector.stop_event.is_set):
        return injector.replace_server(servers[0])
    injector.retired.add(servers[0])
    with injector.record_interval("wipe", servers[:1]):
        injector.pool.control_nodes("wipe", servers[0])
        injector.nodes["server"].remove(servers[0])
        injector.stop_event.wait(rng.uniform(0, 3))
        for _ in range(60):
            result = injector.pool.run_command("server", "abandon", servers[0])
            if result.returncode == 0:
                return
            time.sleep(1)
        raise RuntimeError(f"server abandon {servers[0]}: {result.stderr}")


def inject_late_recent_image(injector, servers, rng):
    """Like `inject_recent_image`, but the servers stay down while disks change their hosts, and the
    running ones may crash again before the late one starts."""
    if not injector.pool.wait_until_redundant(30, injector.stop_event.is_set, stable_seconds=1):
        return
    with contextlib.ExitStack() as late_start:
        with injector.control_lock, injector.disable_nodes("kill", injector.nodes["etcd"]):
            image_path = restart_faults.copy_device(injector, servers[0])
            time.sleep(rng.choice([0.3, 1]))
            late_start.enter_context(injector.record_interval("crash", servers))
            injector.kill_nodes(servers)
            restart_faults.restore_device(injector, servers[0], image_path)
        injector.stop_event.wait(rng.choice([3, 8, 12]))
        late_start.enter_context(injector.disable_nodes("kill", servers[1:2]))
        for _ in range(rng.choice([1, 1, 2])):
            with injector.disable_nodes("kill", [servers[0], *servers[2:]]):
                pass
            injector.stop_event.wait(rng.uniform(4, 9))
    injector.pool.wait_until_redundant(60, stable_seconds=1)


def inject_stall(injector, servers, rng):
    """Pauses at least two servers for longer than the 2 s after which a ring's stop returns the
    requests in flight."""
    with injector.disable_nodes("pause", servers[: rng.choice([2, len(servers)])]):
        injector.stop_event.wait(rng.uniform(2.2, 5))


def inject_total_rollback(injector, servers, rng):
    """Outside the fault model: all servers lose their last second. The checker must report it."""
    with injector.disable_nodes("kill", injector.nodes["etcd"]):
        image_paths = [restart_faults.copy_device(injector, server) for server in servers]
        time.sleep(1)
        with injector.disable_nodes("kill", servers):
            for host in injector.nodes["host"]:
                with injector.disable_nodes("wipe", [host]):
                    shutil.rmtree(
                        injector.pool.read_config()["socket_directory"].format(name=host),
                        ignore_errors=True,
                    )
            for server, image_path in zip(servers, image_paths):
                restart_faults.restore_device(injector, server, image_path)
            injector.stop_event.set()


restart_faults.RESTART_FAULTS.update(
    abandon=inject_abandonment,
    stall=inject_stall,
    late_image=inject_late_recent_image,
    total_rollback=inject_total_rollback,
)
HOST_INJECTORS = dict(
    host_power=FamilyFaultInjector.cut_host_power,
    host_unlink=FamilyFaultInjector.delete_socket_directory,
    host_read_only=FamilyFaultInjector.protect_state_directory,
)
fault_injector.HOST_FAULTS += tuple(HOST_INJECTORS)
fault_injector.CONTROL_FAULTS += ("jitter",)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120)
    parser.add_argument("--profile", choices=PROFILES, default="merges")
    for name, value in {**DEFAULTS, "faults": ""}.items():
        parser.add_argument(
            "--" + name.replace("_", "-"), type=str if isinstance(value, str) else float
        )
    parser.add_argument("--shape", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--control", action="store_true", help="injects no fault")
    parser.add_argument("--output-directory", help="keeps the record and the logs there")
    options = parser.parse_args()
    for name, value in {**DEFAULTS, **PROFILES[options.profile]}.items():
        if getattr(options, name) is None:
            setattr(options, name, value)
    return options


def record_run(pool, directory, options):
    shape = record_history.start_pool(pool, options)
    pool.run_command(
        "policy",
        "create",
        SHARED_POLICY,
        "--type",
        "aggregated",
        "--limit",
        SHARED_LIMIT,
        check=True,
    )
    faults = [] if options.control else options.faults.split(",")
    injector = FamilyFaultInjector(pool, options.seed, faults, options.long_share)
    if options.lost_servers:
        injector.abandon_servers(int(options.lost_servers))
    phase, workers = multiprocessing.RawValue("i", 0), {}
    run = dict(
        shape=shape,
        options=vars(options),
        start=time.monotonic(),
        statuses=[],
        failures=[],
        clock_offset=time.time() - time.monotonic(),
        intervals=injector.intervals,
        exits=injector.exits,
        errors=injector.errors,
    )

    def sample_status():
        injector.detect_exits()
        if status := pool.query_json("status", timeout=2):
            run["statuses"].append((time.monotonic(), status))
        time.sleep(1)

    def verify_families():
        phase.value += 1
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline and not all(
            os.path.exists(f"{directory}/{name}.verified{phase.value}") or not worker.is_alive()
            for name, worker in workers.items()
        ):
            sample_status()

    styles = {f"{style}{index}": style for index, style in enumerate(options.families.split(","))}
    injector.metadata = MetadataState(styles)
    for name, style in styles.items():
        recorder = FamilyRecorder(
            name,
            style,
            options.seed,
            injector.nodes["host"],
            options.actions.split(","),
            directory,
            phase,
            injector.metadata,
        )
        workers[recorder.name] = multiprocessing.Process(target=recorder.record, daemon=True)
        workers[recorder.name].start()
    injector.version_change_count = 2  # The first change of the version finalizes the upgrade.
    time.sleep(3)
    with contextlib.ExitStack() as stack:
        for thread in injector.start_threads(options.pause):
            stack.callback(thread.join)
        stack.callback(injector.stop_event.set)
        while time.monotonic() < run["start"] + options.duration:
            sample_status()
    phase.value = 1
    verify_families()
    if not pool.wait_until_redundant(150, sample_status):
        run["failures"].append(("no_recovery", "A9/A10", str(pool.query_json("status"))))
    elif faults:
        server = injector.damaged_server or random.Random(options.seed).choice(
            injector.nodes["server"]
        )
        with injector.disable_nodes("kill" if pool.devices else "wipe", [server]):
            verify_families()
    phase.value = -1
    for name, worker in workers.items():
        worker.join(30)
        if worker.is_alive():
            worker.terminate()
            worker.join(10)
        if worker.exitcode != 0:
            injector.errors.append(f"the recorder of {name} exited with {worker.exitcode}")
    with open(directory + "/run.pickle", "wb") as file:
        pickle.dump(run, file)
    for disk in pool.query_json("disk", "list-deleted") or []:
        pool.run_command("disk", "purge", disk["id"])
    space = record_history.purge_disks(
        pool, [disk["name"] for disk in pool.query_json("disk", "list")], injector.intervals
    )
    if unfreed_bytes := check_history.list_unfreed_bytes(space):
        run["failures"].append(
            (
                "space_not_freed",
                "S6/N6",
                (
                    f"excess bytes {unfreed_bytes}; disks {pool.query_json('disk', 'list')};"
                    f" orphans {pool.query_json('orphan', 'list')}"
                ),
            )
        )
    with open(directory + "/run.pickle", "wb") as file:
        pickle.dump(run, file)


def main():
    options = parse_options()
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="families-") as root:
        pool, directory = LocalPool(root + "/pool"), options.output_directory or root + "/record"
        os.makedirs(directory)
        try:
            record_run(pool, directory, options)
        except SetupError as error:
            print(f"set-up failed: {error}")
            return 2
        finally:
            pool.control_nodes("down")
            for device in pool.devices.values():
                device.close()
            if os.path.isdir(pool.directory + "/logs"):
                shutil.copytree(pool.directory + "/logs", directory + "/logs")
            shutil.rmtree(pool.directory, ignore_errors=True)
        return check_families.check_directory(directory)


if __name__ == "__main__":
    sys.exit(main())
