#!/usr/bin/python3
"""B3, A1: stuck devices are never evicted if their servers have half of the votes.

Two machines run two servers each, so each machine has one copy of every group. Both block devices
of the first machine hang, as with a stuck controller (loop devices on a stopped FUSE file system).
The healthy machine refuses to judge devices, and the host does not move reads to it, so reads and
writes wait without bound.

--control kills the two servers instead. --one-device uses three servers, one of them alone on its
machine, and only that one's device hangs.
"""

import os
import signal
import subprocess
import sys
import time

import fusepy

from namespace_cluster import (
    Cluster,
    LatencyProbe,
    SetupError,
    fill_disk,
    run_command,
    run_isolated,
    wait_until,
)


class PassThroughFileSystem(fusepy.Operations):
    def __init__(self, root):
        self.root = root

    def getattr(self, path, fh=None):
        status = os.lstat(self.root + path)
        return {
            key: getattr(status, key)
            for key in ("st_mode", "st_nlink", "st_size", "st_blocks", "st_uid", "st_gid")
        }

    def open(self, path, flags):
        return os.open(self.root + path, os.O_RDWR)

    def read(self, path, size, offset, fh):
        return os.pread(fh, size, offset)

    def write(self, path, data, offset, fh):
        return os.pwrite(fh, data, offset)


def move_store_to_loop_device(cluster, name):
    """Returns the process of the file system behind the loop device."""
    device = f"{cluster.directory}/state/{name}/device"
    backing_directory, mount_point = f"{device}.backing", f"{device}.mount"
    cluster.kill_node(name)
    os.mkdir(backing_directory)
    os.mkdir(mount_point)
    os.rename(device, f"{backing_directory}/device")
    process = subprocess.Popen(
        [sys.executable, "-B", __file__, "--mount", backing_directory, mount_point]
    )
    if not wait_until(lambda: os.path.ismount(mount_point), 10):
        raise SetupError(f"{mount_point} is not mounted after 10 s")
    loop_device = run_command("losetup", "--find", "--show", f"{mount_point}/device").strip()
    # Detaching an open loop device defers its removal to the last close, at the script's exit.
    os.open(loop_device, os.O_RDONLY)
    run_command("losetup", "--detach", loop_device)
    os.symlink(loop_device, device)
    cluster.start_node(name)
    time.sleep(3)
    cluster.run_cli("wait", "--timeout", "60")
    return process


def main(directory):
    has_one_device = "--one-device" in sys.argv
    cluster = Cluster(directory, [0, 1, 1] if has_one_device else [0, 0, 1, 1], server_iops=2000)
    victims = cluster.servers[: 1 if has_one_device else 2]
    file_systems = [move_store_to_loop_device(cluster, name) for name in victims]
    probes = {}
    for operation, write_share in (("read", 0), ("write", 1)):
        uri = cluster.create_disk(operation, "8M", "host-0")
        fill_disk(uri)
        probes[operation] = LatencyProbe(uri, write_share)
    time.sleep(3)
    cluster.run_cli("wait", "--timeout", "60")
    for name, file_system in zip(victims, file_systems):
        if "--control" in sys.argv:
            cluster.kill_node(name)
        else:
            file_system.send_signal(signal.SIGSTOP)
    time.sleep(40)
    stalls = {operation: round(probe.get_longest_stall(), 1) for operation, probe in probes.items()}
    print(cluster.run_cli("server", "list") + cluster.run_cli("status"))
    for name, file_system in zip(victims, file_systems):
        file_system.send_signal(signal.SIGCONT)
        cluster.kill_node(name)
    print(
        f"expected stalls of at most 10 s, got {stalls['read']} s for reads and {stalls['write']} s"
        " for writes"
    )
    return int(max(stalls.values()) > 10)


if "--mount" in sys.argv:
    fusepy.FUSE(
        PassThroughFileSystem(sys.argv[2]),
        sys.argv[3],
        foreground=True,
        nothreads=True,
        big_writes=True,
    )
else:
    run_isolated(main)
