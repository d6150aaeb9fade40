#!/usr/bin/python3
"""One host's hook credential attaches, reads and overwrites the disk that a VM on another host uses
(X4, B3).

host-0 serves a connected client. The hook credential of host-1 runs `disk attach --migrate`,
although no migration has begun on host-0.

--control attaches without --migrate, which is refused.
"""

from local_pool import LocalPool, connect_nbd, create_block, read_label, run_script
from request_probe import run_request


def main(is_control):
    with LocalPool("pool.group_count=48", "libvirt_hook=true", hosts=2, server_size="64M") as pool:
        owner = connect_nbd(pool.create_attached_disk("payments", "4M"))
        owner.pwrite(create_block("from host-0"), 0)
        result = pool.run(
            "disk",
            "attach",
            "payments",
            "--host=host-1",
            *([] if is_control else ["--migrate"]),
            "--config",
            pool.directory / "hooks/host-1/client.toml",
            check=False,
        )
        if result.returncode != 0:
            return False, f"expected a refusal, got: {result.stderr.strip()}"
        other = connect_nbd(result.stdout.strip())
        other_label = read_label(other)
        other.pwrite(create_block("from host-1"), 0)
        owner_label = read_label(owner)
        print(
            "next write on host-0:",
            run_request(owner, "write", 4096),
            "; health:",
            pool.get_status()["health"],
        )
        print(pool.run("event", "list", "--disk=payments").stdout)
        return (
            True,
            (
                f"expected a refusal, got an export: host-1 read '{other_label}', and host-0 then"
                f" read '{owner_label}'"
            ),
        )


run_script(main)
