#!/usr/bin/python3
"""One disk's small writes exhaust the memory of all servers at health `ok` (B3).

The extent index has no bound. Each server gets an RLIMIT_DATA of 32 MiB above its size under load,
which stands for its machine's memory. One client then makes random 512 B writes. Afterwards the
servers are started again under the same limit.

--control makes the same writes within 4 MiB. ENOSPC for the writer counts as holding.
--idle sets the limit before the first load, so that all I/O threads start under it.
--leave stops one server as for a reboot, so that the others keep a journal of what it misses.
"""

import re
import resource
import subprocess
import sys
import time

from local_pool import MIB, LocalPool, connect_nbd, create_block, read_label, run_script

HEADROOM_BYTES = 32 * MIB
WRITE_COUNT = 2_500_000


def start_writer(pool, uri, size, count):
    process = subprocess.Popen(
        [
            "fio",
            "--name=writer",
            "--thread",
            "--ioengine=nbd",
            f"--uri={uri}",
            "--rw=randwrite",
            "--bs=512",
            "--iodepth=128",
            "--norandommap",
            f"--size={size}",
            f"--io_size={512 * count}",
            "--runtime=180",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    pool.cleanup_actions += [process.wait, process.kill]
    return process


def get_data_bytes(process_id):
    with open(f"/proc/{process_id}/status") as status:
        return int(re.search(r"VmData:\s+(\d+)", status.read())[1]) << 10


def main(is_control):
    with LocalPool(server_size="4G", server_iops=0) as pool:
        absent_servers = {pool.servers[-1]} if "--leave" in sys.argv else set()

        def list_stopped_servers():
            return sorted(set(pool.servers) - absent_servers - set(pool.get_process_ids()))

        handle = connect_nbd(pool.create_attached_disk("payments", "4M"))
        handle.pwrite(create_block("data"), 0)
        uri = pool.create_attached_disk("test", "64G")
        if "--idle" not in sys.argv:
            start_writer(pool, uri, "4M", 50_000).wait()
        process_ids = [pool.get_process_ids()[server] for server in pool.servers]
        limit = max(map(get_data_bytes, process_ids)) + HEADROOM_BYTES
        for process_id in process_ids:
            resource.prlimit(process_id, resource.RLIMIT_CORE, (0, 0))
            resource.prlimit(process_id, resource.RLIMIT_DATA, (limit, limit))

        for server in absent_servers:
            pool.control("stop", server, "--planned")
        writer = start_writer(pool, uri, "4M" if is_control else "64G", WRITE_COUNT)
        while writer.poll() is None:
            status = pool.get_status()
            if list_stopped_servers():
                break
            last_status = status
            time.sleep(0.5)
        time.sleep(10)
        writer.kill()
        print(
            "writer:",
            re.findall(r"issued rwts: total=0,(\d+)", writer.communicate()[0]) or "did not finish",
        )
        print(
            f"limit {limit // MIB} MiB; last status with all servers: health"
            f" {last_status['health']},"
            f" {last_status['used_bytes'] / last_status['capacity_bytes']:.0%} of the capacity used"
        )
        crashed_servers = list_stopped_servers()
        for server in crashed_servers:
            print(server, pool.read_log(server).splitlines()[-1])
            pool.control(
                "start", server, check=False, prefix=["prlimit", f"--data={limit}", "--core=0"]
            )
        time.sleep(20 if crashed_servers else 0)
        return (
            bool(crashed_servers),
            (
                f"expected no crash, got {len(crashed_servers)} crashed servers,"
                f" {len(list_stopped_servers())} crashed again after a start, and"
                f" '{read_label(handle, timeout=12)}' from another disk"
            ),
        )


run_script(main)
