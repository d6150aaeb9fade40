#!/usr/bin/python3
"""With `socket_group_access`, any user of the group reads an attached disk that has no libvirt
domain and no client (X4). Needs root for setpriv.

--control connects a writer first.
"""

import os
import subprocess

from deployed_cluster import NbdConnection, run_script


def run_scenario(pool, is_control):
    (pool.root / "run").mkdir(mode=0o755)
    pool.root.chmod(0o711)
    pool.start_pool()
    address = pool.create_attached_disk("payments")
    clients = [NbdConnection(address, 20)] if is_control else []
    for client in clients:
        client.execute_request(NbdConnection.WRITE, 0, 512, bytes(512))
    (path,) = (pool.root / "run/host-0").glob("payments.*.sock")
    command = ["setpriv", "--reuid=65534", f"--regid={os.getgid()}", "--clear-groups"]
    command += ["qemu-io", "-f", "raw", "-c", "read 0 4k", f"nbd+unix:///?socket={path}"]
    status = subprocess.run(command, timeout=30).returncode
    return status == 0, f"expected a refusal, got status {status} beside {len(clients)} clients"


run_script(run_scenario, server_size="64M", settings={"socket_group_access": True})
