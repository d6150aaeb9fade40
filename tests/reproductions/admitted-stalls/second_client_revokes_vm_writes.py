#!/usr/bin/python3
"""With `socket_group_access`, any user of the group reads and writes any disk of the host, and its
VM gets EPERM (B3).

A process of user nobody with the agent's group, like another tenant's QEMU, lists the socket
directory and writes one block of a disk that is in use. Needs root for setpriv.

--control runs that process without the group.
"""

import os
import subprocess

from deployed_cluster import NbdConnection, run_script


def run_scenario(pool, is_control):
    (pool.root / "run").mkdir(mode=0o755)
    pool.root.chmod(0o711)
    pool.start_pool()
    grant_directory = pool.get_installed_directory("host-0") / "access"
    grant_directory.mkdir()
    (grant_directory / "payments").write_text("65534\n")
    owner = NbdConnection(pool.create_attached_disk("payments"), 20)
    owner.execute_request(owner.WRITE, 0, 4096, b"\x07" * 4096)
    result = subprocess.run(
        [
            "setpriv",
            "--reuid=65534",
            f"--regid={65534 if is_control else os.getgid()}",
            "--clear-groups",
            "sh",
            "-c",
            (
                'qemu-io -f raw -c "read -P 7 0 4k" -c "write -P 9 0 4k" "nbd+unix:///?socket=$(ls'
                ' "$0"/*.sock)"'
            ),
            pool.root / "run/host-0",
        ],
        capture_output=True,
        text=True,
        timeout=30,
    )
    print(result.stdout, result.stderr)
    try:
        owner.execute_request(owner.WRITE, 4096, 4096, bytes(4096))
        outcome = "success"
    except OSError as error:
        outcome = error.strerror
    return (
        result.returncode == 0,
        f"expected a refusal, got status {result.returncode}; the owner's next write: {outcome}",
    )


run_script(run_scenario, server_size="64M", settings={"socket_group_access": True})
