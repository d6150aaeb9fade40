#!/usr/bin/python3
"""One tenant's requests put healthy servers on leave in a pool of 12 machines (A12).

"db" rewrites --stripes (1) stripes in blocks of 512 B before each of --snapshots (720) snapshots,
and then runs each load of --loads (read) for --seconds (25), beside a reserved disk with uniform
offsets. --saturate removes that disk's pacing. --control takes no snapshot. --program selects
another release. Each server has its own address, so that it counts as a machine.
"""

import json
import subprocess
import sys
import time

from local_pool import MIB, LocalPool, SetupError, connect_nbd, get_option, poll_requests
from local_pool import run_script, start_write
from machine_addresses import assign_server_addresses
from snapshot_steps import fill_range

STRIPE_BYTES = 64 << 10
REGION_BYTES = get_option("--stripes", 1) * STRIPE_BYTES
RESERVATION = 3000
LOADS = {
    "none": "--rw=randread --bs=4k --size=64k --rate_iops=1",
    "read": f"--rw=randread --bs=64k --size={REGION_BYTES} --iodepth=16",
    "trim": f"--rw=randtrim --bs=64k --size={REGION_BYTES} --iodepth=16",
    "hot": "--rw=randwrite --bs=64k --offset=64m --size=64k --iodepth=128",
    "sector": "--rw=randwrite --bs=512 --offset=128m --size=64k --iodepth=128",
    "storm": "--rw=write --bs=1m --offset=256m --size=32m --iodepth=32",
}


def start_fio(pool, uri, seconds, options):
    process = subprocess.Popen(
        ["fio", "--name=load", "--ioengine=nbd", f"--uri={uri}", "--time_based"]
        + [f"--runtime={seconds}", "--output-format=json", *options.split()],
        stdout=subprocess.PIPE,
        text=True,
    )
    pool.cleanup_actions += [process.wait, process.kill]
    return process


def read_iops(process):
    output = process.communicate(timeout=60)[0]
    job = json.loads(output[output.index("{") :])["jobs"][0]
    return round(sum(job[kind]["iops"] for kind in ("read", "write", "trim")))


def main(is_control):
    seconds, slow_servers = get_option("--seconds", 25), set()
    with LocalPool(
        program=get_option("--program", "flowdisk"),
        servers=12,
        hosts=2,
        server_iops=get_option("--server-iops", 3000),
    ) as pool:
        assign_server_addresses(pool)
        db_uri = pool.create_attached_disk("db", "1G")
        handle = connect_nbd(db_uri)
        for index in range(1 if is_control else get_option("--snapshots", 720)):
            offsets = range(0, REGION_BYTES, 512)
            cookies = [start_write(handle, b"\x5a" * 512, offset) for offset in offsets]
            poll_requests(handle, 60)
            if not all([handle.aio_command_completed(cookie) for cookie in cookies]):
                raise SetupError("a write has not completed within 60 s")
            if not is_control:
                pool.run("snapshot", "create", f"db@hour-{index}")
        handle.shutdown()
        pool.run("disk", "create", "payments", "--size", "1G", "--reservation", RESERVATION)
        payments_uri = pool.attach_disk("payments", "host-1")
        fill_range(payments_uri, "payments", 0, 32 * MIB)
        pool.wait_until_ready()
        for load in get_option("--loads", "read").split(","):
            payments = start_fio(
                pool,
                payments_uri,
                seconds,
                "--rw=randrw --rwmixwrite=30 --bs=8k --size=32m --iodepth=256"
                + f" --rate_iops={RESERVATION * 7 // 10},{RESERVATION * 3 // 10}"
                * ("--saturate" not in sys.argv),
            )
            tenant, problems, max_count = start_fio(pool, db_uri, seconds, LOADS[load]), {}, 0
            while tenant.poll() is None:
                present = {
                    server["name"]: server["problem"]
                    for server in pool.get_json("server", "list")
                    if server["problem"]
                }
                problems, max_count = present | problems, max(max_count, len(present))
                time.sleep(0.5)
            print(
                f"{load}: db {read_iops(tenant)} IOPS, payments {read_iops(payments)} IOPS,"
                f" {max_count} servers at once: {json.dumps(problems, indent=1)}",
                flush=True,
            )
            slow_servers |= set(problems)
    return bool(slow_servers), f"expected no slow server, got {sorted(slow_servers)}"


run_script(main)
