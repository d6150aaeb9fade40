#!/usr/bin/python3
"""A write-zeroes of an empty thin disk fills the pool, and fails with ENOSPC (S1, L6).

QEMU sends NO_HOLE unless it has discard=unmap and the guest allows a hole. --control reads instead.
"""

from local_pool import LocalPool, QemuClient, run_script


def main(is_control):
    with LocalPool("pool.group_count=48", server_size="64M") as pool:
        client = QemuClient(pool, pool.create_attached_disk("vm", "1G"))
        output = client.execute_command("read 0 1M" if is_control else "write -z 0 1G")
        return output is None or "failed" in output, f"expected success, got {output!r}"


run_script(main)
