#!/usr/bin/python3
"""One server with less memory makes the pool full, and its groups move without end (S2, S5, B3).

One of four servers has a lower RLIMIT_DATA, which stands for its machine's memory. It moves groups
away once its index is large. It then compares its capacity with the mean need of all servers,
finds ample room, and takes the groups back.

--control leaves the limit out.
"""

import pathlib
import re
import resource
import subprocess
import time

from local_pool import MIB, LocalPool, SetupError, run_script

LIMITED_SERVER = "server-3"
HEADROOM_BYTES = 40 * MIB
STEP_MIB = 16
DISK_MIB = 640
MAX_REFUSAL_SECONDS = 60


def write_sectors(uri, offset_mib):
    """Makes each sector of one step an extent. Returns false if a write fails."""
    command = ["fio", "--name=writer", "--ioengine=nbd", f"--uri={uri}", f"--offset={offset_mib}M"]
    command += [f"--size={STEP_MIB}M", "--rw=write", "--bs=512", "--iodepth=64"]
    return subprocess.run(command, capture_output=True).returncode == 0


def main(is_control):
    with LocalPool("pool.group_count=96", servers=4, server_iops=0, server_size="4G") as pool:
        uri = pool.create_attached_disk("vm", f"{DISK_MIB}M")
        write_sectors(uri, 0)
        if not is_control:
            process_id = pool.get_process_ids()[LIMITED_SERVER]
            process_status = pathlib.Path(f"/proc/{process_id}/status").read_text()
            limit = (int(re.search(r"VmData:\s+(\d+)", process_status)[1]) << 10) + HEADROOM_BYTES
            resource.prlimit(process_id, resource.RLIMIT_DATA, (limit, limit))

        offset_mib, success_time = STEP_MIB, time.monotonic()
        while offset_mib < DISK_MIB and time.monotonic() - success_time < MAX_REFUSAL_SECONDS:
            if write_sectors(uri, offset_mib):
                offset_mib, success_time = offset_mib + STEP_MIB, time.monotonic()
            else:
                time.sleep(2)
        print(pool.run("status").stdout, pool.run("server", "list").stdout)
        if LIMITED_SERVER not in pool.get_process_ids():
            raise SetupError(f"{LIMITED_SERVER} exited: {pool.read_log(LIMITED_SERVER)[-200:]}")
        move_count = pool.read_log(LIMITED_SERVER).count("moving groups to balance space")
        return offset_mib < DISK_MIB, (
            f"expected room for {DISK_MIB} MiB, got {offset_mib} MiB, and {move_count} attempts of"
            f" {LIMITED_SERVER} to move groups away"
        )


run_script(main)
