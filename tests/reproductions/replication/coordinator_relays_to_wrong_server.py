#!/usr/bin/python3
"""B1, B2, D1: a coordinator relays to the wrong server, so writes are acknowledged with one copy.

A host names the target of a relay by its index in the cluster map. Until a coordinator has read the
map from etcd, it looks that index up in its cluster file, whose order differs once a server has
been removed. Neither the host nor the server checks the target. Both copies of a write then go to
one server.

Steps: remove server-0 as documented, cut a host's direct paths, restart one coordinator while etcd
is down, write, end all faults, and read. The script then erases one server and reads again.

--control restarts the coordinator before etcd stops. Needs no root.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

import nbd

COORDINATOR = "coordinator-0"
ERASED_SERVER = "server-2"
STRIPE_BYTES = 65536
STRIPE_COUNT = 480
OLD_BLOCK, NEW_BLOCK = b"1" * 4096, b"2" * 4096


def run_cli(*arguments):
    result = subprocess.run(["flowdisk", *arguments], text=True, capture_output=True, timeout=100)
    if result.returncode != 0:
        raise RuntimeError(f"flowdisk {' '.join(arguments)}: {result.stderr.strip()}")
    return result.stdout


def count_stale_blocks(handle):
    return sum(
        any(handle.pread(4096, stripe * STRIPE_BYTES) != NEW_BLOCK for _ in range(4))
        for stripe in range(STRIPE_COUNT)
    )


def delete_node_section(path, name):
    with open(path) as file:
        sections = re.split(r"(?m)^(?=\[\[)", file.read())
    with open(path, "w") as file:
        file.write(
            "".join(section for section in sections if not re.search(f"name = .{name}.", section))
        )


def run_test(directory):
    def control_cluster(*arguments):
        return run_cli("cluster", *arguments, "--dir", directory)

    control_cluster(
        "up",
        "--servers",
        "4",
        "--hosts",
        "1",
        "--managers",
        "1",
        "--etcd",
        "1",
        "--server-size",
        "256M",
    )
    run_cli("server", "drain", "server-0", "--wait")
    run_cli("server", "remove", "server-0")
    control_cluster("stop", "server-0")
    delete_node_section(f"{directory}/cluster.toml", "server-0")
    control_cluster("up")
    run_cli("disk", "create", "disk", "--size", "30M", "--reservation", "2000")
    handle = nbd.NBD()
    handle.connect_uri(run_cli("disk", "attach", "disk", "--host", "host-0").split()[-1])
    for stripe in range(STRIPE_COUNT):
        handle.pwrite(OLD_BLOCK, stripe * STRIPE_BYTES)

    is_control = "--control" in sys.argv
    if not is_control:
        control_cluster("kill", "etcd-0")
    control_cluster("stop", COORDINATOR)
    control_cluster("start", COORDINATOR)
    time.sleep(2)
    if is_control:
        control_cluster("kill", "etcd-0")
    control_cluster("cut-path", "host-0", "--path", "all", "--mode", "drop")
    time.sleep(3)
    buffer = nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK))
    cookies = [handle.aio_pwrite(buffer, stripe * STRIPE_BYTES) for stripe in range(STRIPE_COUNT)]

    def wait_for_writes(timeout):
        deadline = time.monotonic() + timeout
        while handle.aio_in_flight() and time.monotonic() < deadline:
            handle.poll(100)

    wait_for_writes(5)
    print(
        f"{STRIPE_COUNT - handle.aio_in_flight()} of {STRIPE_COUNT} writes were acknowledged"
        " through coordinators"
    )
    control_cluster("start", "etcd-0")
    control_cluster("restore-path", "host-0")
    wait_for_writes(20)
    if handle.aio_in_flight():
        print(f"{handle.aio_in_flight()} writes still wait 20 s after the faults have ended")
        control_cluster("stop", COORDINATOR)
        control_cluster("start", COORDINATOR)
        wait_for_writes(30)
    if not all(handle.aio_command_completed(cookie) for cookie in cookies):
        raise RuntimeError("some writes were not acknowledged")
    run_cli("wait", "--timeout", "60")
    time.sleep(8)
    stale_count = count_stale_blocks(handle)
    print(
        f"all writes are acknowledged; {run_cli('status').splitlines()[0]}; {stale_count} blocks"
        " read as old data"
    )

    control_cluster("wipe", ERASED_SERVER)
    control_cluster("start", ERASED_SERVER)
    time.sleep(3)
    run_cli("wait", "--timeout", "60")
    lost_count = count_stale_blocks(handle)
    print(
        f"expected 0 stale and 0 lost of {STRIPE_COUNT} acknowledged writes, got"
        f" {stale_count} stale reads in a healthy pool and {lost_count} lost writes after one"
        " server was erased"
    )
    return int(stale_count + lost_count > 0)


def run_in_local_cluster(test):
    directory = tempfile.mkdtemp(prefix="fd")
    os.environ["FLOWDISK_CONFIG"] = f"{directory}/client.toml"
    try:
        return test(directory)
    except Exception as error:
        traceback.print_exc()
        print(f"expected a working set-up, got: {error}")
        return 2
    finally:
        subprocess.run(["flowdisk", "cluster", "down", "--dir", directory], capture_output=True)
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(run_in_local_cluster(run_test))
