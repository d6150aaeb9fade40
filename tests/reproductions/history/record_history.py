#!/usr/bin/env -S OPENBLAS_NUM_THREADS=1 /usr/bin/python3
"""Runs a local cluster under load and random faults, records every request, and checks the record.

The seed selects the pool's shape, the requests and the faults; the timing of processes is not
repeatable. Needs root (a private network namespace with nftables), g++, numpy, psutil, fusepy,
protobuf, and `flowdisk` on PATH with libflowdisk-vhost-client.so beside it. Exits with 1 for a
violation, 0 for none, and 2 if the set-up failed.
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
import sys
import tempfile
import time

import check_history
from disk_recorder import DiskRecorder
from fault_injector import CONTROL_FAULTS, HOST_FAULTS, SERVER_FAULTS, FaultInjector
from history_pool import LocalPool, SetupError, enter_network_namespace
from saturating_load import DISK_NAMES, measure_storage_threads, run_saturating_load
from snapshot_recorder import SnapshotRecorder
from space_measurement import measure_space, sample_migrated_disks
from volatile_device import VolatileDevice

ACTIONS = "backup,invalid,refusal,reconnect,force,migrate,reattach,resize,policy,recreate,recover"
DISKS = "hot,mixed,large,tiny,sparse,trimmer,cold,limited"
ALL_FAULTS = ",".join(
    fault
    for fault in SERVER_FAULTS + HOST_FAULTS + CONTROL_FAULTS
    if fault not in ("damage", "restore", "device_hang", "device_failure", "superblock", "clock")
)
LEAVE_FAULTS = "leave,leave_failure,leave_failure,leave_crash,leave_loss"
DEFAULTS = dict(
    disks=DISKS, actions=ACTIONS, pause=6, long_share=0.1, server_size="256M", lost_servers=0
)
PROFILES = {
    "all": dict(faults=ALL_FAULTS),
    "degraded": dict(
        faults="chain,chain,chain,double,crash,drain,wipe,host_doubt,host_kill",
        pause=4,
        long_share=0.05,
    ),
    "damage": dict(
        faults="damage,damage,damage,kill,pause,chain,crash,drain,replace,host_doubt,host_kill",
        pause=4,
    ),
    "clocks": dict(
        faults="clock,clock,clock,manager,kill,pause,crash,host_kill,host_wipe,host_doubt", pause=3
    ),
    "hosts": dict(faults=",".join(HOST_FAULTS) + ",reset,manager,coordinator", pause=2),
    "restarts": dict(
        faults="host_kill,host_kill,host_stop,host_doubt,host_holder,host_holder,kill,pause",
        actions="backup,backup,reconnect,migrate",
        pause=2,
        long_share=0,
    ),
    "runs": dict(
        faults="host_kill,host_kill,host_stop,host_doubt,host_holder,kill,pause",
        actions="backup,backup,reconnect,migrate",
        disks="repeated,repeated,repeated,repeated,repeated,repeated",
        pause=2,
        long_share=0,
    ),
    "pipelines": dict(
        faults="host_kill,host_kill,host_stop,host_doubt,host_holder,host_pause,kill,pause",
        actions="backup,backup,reconnect,migrate,migrate,force",
        disks="pipelined,pipelined,pipelined,pipelined",
        pause=2,
        long_share=0,
    ),
    "membership": dict(faults="replace,drain,wipe,rollback,kill,host_doubt,manager", pause=3),
    "restore": dict(
        faults="restore,restore,restore,kill,pause,chain,crash,drain,host_doubt,host_kill",
        actions="reconnect,force,migrate,reattach",
        pause=5,
    ),
    "loss": dict(
        faults="chain,chain,double,crash,rollback,rollback,drain,wipe,host_doubt,host_kill",
        disks="hot,mixed,tiny,trimmer,trimmer,cold",
        pause=4,
        long_share=0.05,
        lost_servers=2,
    ),
    "full": dict(
        faults="kill,pause,chain,wipe,crash,host_doubt,host_kill",
        disks="hot,mixed,tiny,trimmer,cold,filler",
        server_size="64M",
        actions=ACTIONS.removesuffix(",recover"),
    ),
    "power": dict(
        faults=(
            "crash,crash,crash,kill,chain,double,device_hang,device_failure,host_doubt,host_kill"
        ),
        pause=4,
        server_size="128M",
        disks="hot,mixed,tiny,sparse,trimmer,cold",
    ),
    "leaves": dict(faults=LEAVE_FAULTS + ",chain,host_doubt,host_kill,manager,etcd", pause=3),
    "images": dict(faults="image,image,image,leave,host_doubt,host_kill", pause=2, long_share=0),
    "power_leaves": dict(
        faults=LEAVE_FAULTS + ",crash,device_failure,host_doubt,host_kill",
        pause=3,
        server_size="128M",
        disks="hot,mixed,tiny,sparse,trimmer,cold",
    ),
    # A forced attachment beside a stopped agent is outside D4.
    "replays": dict(
        faults="recent_image,host_kill,host_stop,manager",
        actions="backup,reconnect,migrate,migrate,reattach",
        disks="hot,mixed,tiny,trimmer,cold,cold",
        pause=3,
        long_share=0,
        server_size="128M",
    ),
    "slow": dict(
        faults="short_pauses,slow_failure,slow_failure,leave,host_doubt,host_kill", pause=3
    ),
    "snapshots": dict(
        faults=LEAVE_FAULTS + ",kill,pause,chain,double,crash,wipe,drain,host_kill,host_pause,"
        "host_doubt,host_cut,manager,etcd",
        actions="snapshot,snapshot,snapshot,clone,clone,export,rollback,"
        "reconnect,force,migrate,reattach,recreate,recover",
        disks="hot,mixed,tiny,sparse,trimmer,trimmer",
        server_size="512M",
        pause=4,
        long_share=0.03,
    ),
    # For the record of 30 minutes before a release.
    "release": dict(
        faults=LEAVE_FAULTS + ",leave,kill,pause,chain,crash,crash,device_failure,host_kill,"
        "host_kill,host_stop,host_holder,host_pause,host_doubt,host_cut,manager,coordinator,etcd",
        actions="snapshot,snapshot,snapshot,clone,export,rollback,backup,policy,"
        "reconnect,force,migrate,reattach,recreate,recover",
        disks="hot,mixed,tiny,sparse,trimmer,repeated,pipelined,limited",
        server_size="512M",
        pause=4,
        long_share=0.03,
    ),
    "upgrade": dict(faults="version,version,leave,kill", pause=3, long_share=0),
    "power_upgrade": dict(
        faults="version,version,version,device_failure",
        pause=1,
        long_share=0,
        server_size="128M",
        disks="hot,mixed,tiny,sparse,trimmer,cold",
    ),
    "shared": dict(
        faults=",".join(HOST_FAULTS) + ",manager,managers,etcd,kill",
        pause=4,
        disks="shared,shared,shared,shared,limited",
        actions="reconnect,force,migrate,reattach,recreate,recover",
    ),
    "deep": dict(faults=ALL_FAULTS, disks="deep,huge,hot,trimmer", server_size="512M"),
    "stalls": dict(
        faults=(
            "kill,stop,pause,isolate,partition,lossy,slow,chain,wipe,host_cut,"
            "host_partition,managers,coordinator"
        ),
        actions="reconnect",
        disks="hot,mixed,tiny,sparse,trimmer,cold,limited",
        long_share=0.8,
        pause=8,
    ),
    "rates": dict(
        faults="kill,pause,isolate,host_cut,managers,coordinator",
        actions="reconnect,migrate,force,policy,reattach",
        disks="reserved,reserved,greedy,greedy,limited,limited",
        long_share=0.5,
        pause=50,
    ),
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="seconds of load with faults")
    parser.add_argument("--profile", choices=PROFILES, default="all")
    for name, value in {**DEFAULTS, "faults": ALL_FAULTS + ",damage"}.items():
        parser.add_argument(
            "--" + name.replace("_", "-"),
            type=str if isinstance(value, str) else float,
            help=f"overrides the profile; for example {value}",
        )
    parser.add_argument(
        "--shape",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help=(
            "an option of 'cluster up' or a key of the cluster file, such as servers=4 or"
            " pool.group_count=8"
        ),
    )
    parser.add_argument(
        "--saturate", action="store_true", help="adds fio's load; use it with --shape server-iops=0"
    )
    parser.add_argument("--control", action="store_true", help="injects no fault")
    parser.add_argument("--output-directory", help="keeps the record and the logs there")
    options = parser.parse_args()
    for name, value in {**DEFAULTS, **PROFILES[options.profile]}.items():
        if getattr(options, name) is None:
            setattr(options, name, value)
    return options


def start_pool(pool, options):
    rng = random.Random(options.seed)
    shape = {
        "servers": rng.choice([3, 4, 4, 5]) + int(options.lost_servers),
        "hosts": 3,
        "managers": 2,
        "etcd": 1,
        "server-size": options.server_size,
        "server-iops": rng.choice([4000, 8000]),
        "write-latency-us": rng.choice([200, 1000, 3000]),
        "pool.group_count": rng.choice([3, 8, 24, 96, 480]),
        "io_threads": rng.choice([0, 0, 1]),
        "pool.stripe_size": rng.choice(["16K", "64K", "64K", "64K", "1M"]),
    }
    if rng.random() < 0.2:
        shape["pool.read_lease_ms"] = 0
    shape.update(setting.split("=") for setting in options.shape)
    print(f"seed {options.seed}, profile {options.profile}: {shape}", flush=True)
    pool.is_upgraded = is_released = "version" in options.faults
    pool.control_nodes(
        "up",
        *(
            argument
            for key, value in shape.items()
            for argument in (("--set", f"{key}={value}") if "_" in key else ("--" + key, value))
        ),
        check=True,
        is_released=is_released,
    )
    pool.control_nodes("down", check=True)
    pool.has_clock_offsets = "clock" in options.faults
    for node in pool.list_nodes():  # Each node restarts with its own group id.
        if node["role"] == "server" and "device_" in options.faults:
            pool.devices[node["name"]] = VolatileDevice(pool.get_device_path(node["name"]))
        if is_released and node["role"] != "etcd":
            pool.released_nodes.add(node["name"])
        pool.start_node(node["name"])
    pool.run_command("wait", "--timeout", 60, check=True)
    return shape


def list_file_modes(pool):
    """Returns the modes of the regular files of `pool`, and of its disks' sockets."""
    paths = [path for path in pathlib.Path(pool.directory).rglob("*") if path.is_file()]
    for disk in pool.query_json("disk", "list") or []:
        if disk["vhost_user_socket"]:
            directory = pathlib.Path(disk["vhost_user_socket"]).parent
            paths += [path for path in directory.iterdir() if path.is_socket()]
    modes = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            modes[str(path)] = path.stat().st_mode
    return modes


def purge_disks(pool, names, intervals):
    """Returns `measure_space`, once only metadata remains or 60 s after the purge."""
    for name in names:
        pool.run_command("disk", "detach", name, "--force")
        for host in (pool.query_json("disk", "show", name) or {}).get("fenced_hosts", []):
            pool.run_command("disk", "detach", name, "--host", host)
        pool.run_command("disk", "delete", name, "--purge")
    deadline = time.monotonic() + 60
    while True:
        space = measure_space(pool, intervals)
        if not check_history.list_unfreed_bytes(space) or time.monotonic() > deadline:
            return space
        time.sleep(1)


def record_run(pool, directory, options):
    shape = start_pool(pool, options)
    injector = FaultInjector(
        pool, options.seed, [] if options.control else options.faults.split(","), options.long_share
    )
    if options.lost_servers:
        injector.abandon_servers(int(options.lost_servers))
    phase, workers, statuses = multiprocessing.RawValue("i", 0), {}, []
    run = dict(
        shape=shape,
        options=vars(options),
        start=time.monotonic(),
        clock_offset=time.time() - time.monotonic(),
        intervals=injector.intervals,
        exits=injector.exits,
        errors=injector.errors,
        statuses=statuses,
        recoveries=[],
        fio_errors=[],
        storage_thread_seconds={},
    )

    def sample_status():
        injector.detect_exits()
        sample_migrated_disks(pool, injector.nodes["server"])
        if options.saturate:
            run["storage_thread_seconds"].update(measure_storage_threads(pool))
        with open("/proc/stat") as file:
            rows = [
                line.split()
                for line in file
                if line.split()[0] in {f"cpu{core}" for core in os.sched_getaffinity(0)}
            ]
        statuses.append(
            dict(
                start=time.monotonic(),
                status=pool.query_json("status", timeout=2),
                end=time.monotonic(),
                idle_seconds=sum(int(row[4]) + int(row[5]) for row in rows) / 100 / len(rows),
            )
        )
        status = statuses[-1]["status"]
        if status and status["health"] == "ok" and status["servers_up"] < status["server_count"]:
            statuses[-1]["servers"] = pool.query_json("server", "list", timeout=2)
        time.sleep(1)

    def verify_disks():
        phase.value += 1
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and not all(
            os.path.exists(f"{directory}/{name}.verified{phase.value}") or not worker.is_alive()
            for name, worker in workers.items()
        ):
            sample_status()

    for index, style in enumerate(options.disks.split(",")):
        recorder = (SnapshotRecorder if "snapshot" in options.actions else DiskRecorder)(
            f"{style}{index}",
            style,
            options.seed,
            injector.nodes["host"],
            [action for action in options.actions.split(",") if action],
            directory,
            phase,
        )
        workers[recorder.name] = multiprocessing.Process(target=recorder.record, daemon=True)
        workers[recorder.name].start()
    time.sleep(3)
    with contextlib.ExitStack() as stack:
        if options.saturate:
            stack.enter_context(run_saturating_load(pool, run["fio_errors"]))
        for thread in injector.start_threads(options.pause):
            stack.callback(thread.join)
        stack.callback(injector.stop_event.set)
        while time.monotonic() < run["start"] + options.duration:
            sample_status()
    phase.value, run["load_end"] = 1, time.monotonic()
    verify_disks()
    is_redundant = pool.wait_until_redundant(150, sample_status)  # The rejoin delay reaches 128 s.
    run["recoveries"].append(
        dict(
            complete=is_redundant,
            seconds=time.monotonic() - run["load_end"],
            status=pool.query_json("status"),
            servers=pool.query_json("server", "list"),
        )
    )
    if is_redundant and not options.control:
        server = injector.damaged_server or random.Random(options.seed).choice(
            injector.nodes["server"]
        )
        if injector.damaged_server and "pool.scrub_period_hours" in shape:
            # The scrubber must have repaired the damaged copies, so a partner can be wiped.
            time.sleep(2 * 3600 * float(shape["pool.scrub_period_hours"]))
            server = injector.nodes["server"][1]
        with injector.disable_nodes("kill" if pool.devices else "wipe", [server]):
            if len(injector.nodes["server"]) > 2:
                verify_disks()
    phase.value = -1
    for name, worker in workers.items():
        worker.join(30)
        if worker.is_alive():
            worker.terminate()
            worker.join(10)
        if worker.exitcode != 0:
            injector.errors.append(f"the recorder of {name} exited with {worker.exitcode}")
    run["events"] = {name: pool.query_json("event", "list", "--disk", name) for name in workers}
    run["modes"] = list_file_modes(pool)
    run["space_after_purge"] = purge_disks(
        pool, [*workers, *DISK_NAMES * options.saturate], injector.intervals
    )
    run["lost_sector_count"] = sum(
        device.lost_sector_count.value for device in pool.devices.values()
    )
    with open(directory + "/run.pickle", "wb") as file:
        pickle.dump(run, file)


def main():
    options = parse_options()
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="history-") as root:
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
        return check_history.check_directory(directory)


if __name__ == "__main__":
    sys.exit(main())
