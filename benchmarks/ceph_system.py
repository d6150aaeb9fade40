"""A private Ceph cluster on loopback: BlueStore, two copies, no authentication or encryption."""

import configparser
import contextlib
import json
import os
import socket
import uuid
from collections.abc import Iterator
from pathlib import Path

from storage_system import (
    DISK_BYTES,
    DISK_COUNT,
    SERVER_BYTES,
    SERVER_COUNT,
    StorageSystem,
    allocate_files,
    run_command,
    start_process,
    wait_until,
)

PLACEMENT_GROUP_COUNT = 256
# Their in-memory debug logs cost CPU on every request.
LOG_SUBSYSTEMS = """asok auth bdev bluefs bluestore context crush finisher heartbeatmap monc ms
objclass objecter optracker osd perfcounter rados rbd rocksdb throttle timer tp""".split()
# Debian's ceph-osd is not linked with tcmalloc, which raises its write rate.
OSD_ENVIRONMENT = ["LD_PRELOAD=libtcmalloc.so.4", "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES=134217728"]


def write_config(directory: Path, cluster_id: str, monitor_address: str) -> Path:
    config = configparser.ConfigParser()
    config["global"] = {
        "fsid": cluster_id,
        "mon_host": f"[{monitor_address}]",
        "public_addr": "127.0.0.1",
        "cluster_addr": "127.0.0.1",
        "ms_bind_msgr1": "false",
        "keyring": os.devnull,
        "admin_socket": "",
        "log_file": "",
        "mon_cluster_log_to_file": "false",
        "run_dir": str(directory),
        "crash_dir": str(directory),
        # The default modules include one that listens on every interface.
        "mgr_initial_modules": "iostat",
        "osd_pool_default_size": "2",
        "osd_pool_default_min_size": "2",
        "osd_pool_default_pg_autoscale_mode": "off",
        **{f"auth_{scope}_required": "none" for scope in ("cluster", "service", "client")},
        **{f"{role}_data": f"{directory}/$name" for role in ("mon", "mgr", "osd")},
        **{f"debug_{subsystem}": "0/0" for subsystem in LOG_SUBSYSTEMS},
    }
    config["osd"] = {
        "crush_location": "root=default host=host$id",
        "osd_class_update_on_start": "false",
        "osd_enable_op_tracker": "false",
        # For 4 OSDs on 16 cores.
        "osd_op_num_shards": "2",
        "osd_op_num_threads_per_shard": "2",
        "bluestore_debug_enforce_settings": "ssd",
        "bluestore_block_size": str(SERVER_BYTES),
        "bdev_flock_retry": "50",
    }
    config["client"] = {
        "rbd_cache": "false",
        "rbd_io_scheduler": "none",
        "ms_async_op_threads": "1",
        "librados_thread_count": "1",
    }
    path = directory / "ceph.conf"
    with path.open("w") as file:
        config.write(file)
    return path


def create_osd_store(directory: Path, index: int) -> None:
    osd_id = uuid.uuid4()
    run_command("ceph", "osd", "new", osd_id, index)
    block_path = directory / f"osd.{index}" / "block"
    block_path.parent.mkdir()
    run_command("truncate", "--size", SERVER_BYTES, block_path)
    allocate_files([block_path])
    run_command("ceph-osd", "--id", index, "--osd-uuid", osd_id, "--mkfs")


def is_pool_clean() -> bool:
    groups = json.loads(run_command("ceph", "status", "--format=json"))["pgmap"]
    states = [entry["state_name"] for entry in groups["pgs_by_state"]]
    return states == ["active+clean"] and groups["num_pgs"] >= PLACEMENT_GROUP_COUNT


@contextlib.contextmanager
def start_ceph(directory: Path, osd_options: list[str]) -> Iterator[StorageSystem]:
    system = StorageSystem([], {"mon": [], "mgr": [], "osd": []}, has_client_library=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"v2:127.0.0.1:{listener.getsockname()[1]}"
    cluster_id = str(uuid.uuid4())
    # fio's rbd engine has no option for this path.
    os.environ["CEPH_CONF"] = str(write_config(directory, cluster_id, address))
    os.environ.pop("CEPH_ARGS", None)
    with contextlib.ExitStack() as stack:

        def start_daemon(role: str, name: object, *options: str) -> None:
            environment = OSD_ENVIRONMENT if role == "osd" else []
            command = ["env", *environment, f"ceph-{role}", "--foreground", "--id", name, *options]
            process = start_process(directory / f"{role}.{name}.log", *command)
            system.process_ids[role].append(stack.enter_context(process))

        map_path = directory / "monmap"
        monitor = ["--addv", "a", f"[{address}]"]
        run_command("monmaptool", "--create", "--fsid", cluster_id, *monitor, map_path)
        run_command("ceph-mon", "--id", "a", "--mkfs", "--monmap", map_path)
        start_daemon("mon", "a", "--public-addr", address)
        for flag in ("noscrub", "nodeep-scrub"):
            run_command("ceph", "osd", "set", flag)
        (directory / "mgr.a").mkdir()
        start_daemon("mgr", "a")
        for index in range(SERVER_COUNT):
            create_osd_store(directory, index)
            start_daemon("osd", index, *osd_options)
        wait_until(lambda: f"{SERVER_COUNT} up" in run_command("ceph", "osd", "stat"), "OSDs up")
        run_command("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        wait_until(is_pool_clean, "clean placement groups")
        run_command("rbd", "pool", "init", "rbd")
        for index in range(DISK_COUNT):
            run_command("rbd", "create", f"disk-{index}", f"--size={DISK_BYTES}B")
            system.disk_options.append(
                {"ioengine": "rbd", "pool": "rbd", "rbdname": f"disk-{index}"}
            )
        yield system
