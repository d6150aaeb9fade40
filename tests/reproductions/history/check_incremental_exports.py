#!/usr/bin/python3
"""A chain of incremental exports equals the disk after scattered writes, trims and zeroings.

The changes have gaps around the ratio at which they share a scan for holes (BACKUP-11), and the
disk's size is no multiple of a cluster. From the middle round on, the groups need tombstones.
--control leaves the restart out that causes them. --seed N selects the changes.
"""

import random
import subprocess
import time

from local_pool import MIB, LocalPool, connect_nbd, get_option, run_script

DISK_BYTES = 96 * MIB + 4096
SECTOR_BYTES = 512
ROUND_COUNT = 12


def change_disk(handle, model, generator):
    """Returns the number of requests."""
    request_count, offset = 0, generator.randrange(0, MIB, SECTOR_BYTES)
    while offset < DISK_BYTES:
        length = min(generator.choice([512, 4096, 65536, 66048, MIB, 5 * MIB]), DISK_BYTES - offset)
        operation = generator.choice(["write", "trim", "zero"])
        data = generator.randbytes(length) if operation == "write" else bytes(length)
        if operation == "write":
            handle.pwrite(data, offset)
        else:
            getattr(handle, operation)(length, offset)
        model[offset : offset + length] = data
        request_count += 1
        offset += length + generator.choice([0, 512, 65536, MIB, MIB + 65536, 3 * MIB])
    return request_count


def main(is_control):
    generator, model = random.Random(get_option("--seed", 1)), bytearray(DISK_BYTES)
    with LocalPool(servers=4, server_size="512M") as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", DISK_BYTES))
        backing_arguments, request_count = [], 0
        for index in range(ROUND_COUNT):
            if index == ROUND_COUNT // 2 and not is_control:
                pool.crash_nodes({name: pool.get_process_ids()[name] for name in pool.servers})
                pool.control("start", *pool.servers[1:])
                time.sleep(5)
                pool.wait_for_rebuild(servers_up=3)
            request_count += change_disk(handle, model, generator)
            snapshot = f"vm@{index}"
            path, raw_path = pool.root / f"{index}.qcow2", pool.root / "raw"
            pool.run("snapshot", "create", snapshot)
            pool.run("snapshot", "export", snapshot, path, "--host", "host-0", *backing_arguments)
            backing_arguments = ["--backing", path]
            subprocess.run(["qemu-img", "convert", "-O", "raw", path, raw_path], check=True)
            if raw_path.read_bytes() != model:
                return True, f"expected the disk's contents in export {index}, got other data"
        return False, f"{ROUND_COUNT} exports equal the disk after {request_count} requests"


run_script(main)
