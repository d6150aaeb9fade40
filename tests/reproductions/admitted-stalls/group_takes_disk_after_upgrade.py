#!/usr/bin/python3
"""With `socket_group_access`, a process of the group writes to the disk of an idle NBD guest after
its agent's upgrade from 88abd4d, or that guest is locked out (B2, C6). Needs root for setpriv.

One disk has no grant, and the other process starts after the upgrade, as the guest's user. The
second is granted to the guest's user, and the process starts before the upgrade, as another user.
--control starts with the current agent.
"""

import contextlib
import os
import subprocess
from pathlib import Path

from deployed_cluster import run_script

GUEST_USER, OTHER_USER = 65534, 65533
PREVIOUS_PROGRAM = Path(os.environ["FLOWDISK_SOURCE"]) / "build/release-88abd4d/flowdisk"


def start_client(user_id, socket_path):
    """The process connects once it has read a line."""
    options = f"driver=nbd,server.type=unix,server.path={socket_path},reconnect-delay=10"
    command = ["setpriv", f"--reuid={user_id}", f"--regid={os.getgid()}", "--clear-groups"]
    command += ["sh", "-c", 'read line; exec qemu-io --image-opts "$0"', options]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def can_write(client):
    client.stdin.write(b"write 0 512\n")
    while b"ops;" in (line := client.stdout.readline()):
        pass
    return b"wrote 512/512" in line


def connect_and_write(client):
    client.stdin.write(b"\nwrite 0 512\n")
    return b"wrote 512/512" in client.stdout.readline()


def run_scenario(pool, is_control):
    (pool.root / "run").mkdir(mode=0o755)
    pool.root.chmod(0o711)
    pool.start_pool()
    grant_directory = pool.get_installed_directory("host-0") / "access"
    grant_directory.mkdir()
    (grant_directory / "granted").write_text(f"{GUEST_USER}\n")
    if is_control:
        (grant_directory / "plain").write_text(f"{GUEST_USER}\n")
    else:
        pool.restart_node("host-0", program=PREVIOUS_PROGRAM)
    paths = [pool.create_attached_disk(name) for name in ("plain", "granted")]
    with contextlib.ExitStack() as stack:
        guests = [stack.enter_context(start_client(GUEST_USER, path)) for path in paths]
        assert all(connect_and_write(guest) for guest in guests)
        earlier = stack.enter_context(start_client(OTHER_USER, paths[1]))
        for _ in range(2):
            pool.restart_node("host-0")
        later = stack.enter_context(start_client(GUEST_USER, paths[0]))
        other_writes = [connect_and_write(client) for client in (later, earlier)]
        guest_writes = [can_write(guest) for guest in guests]
    return any(other_writes) or not all(guest_writes), (
        f"expected writes of the guests only, got {guest_writes} for the guests "
        f"and {other_writes} for the other processes"
    )


run_script(run_scenario, server_size="64M", settings={"socket_group_access": True})
