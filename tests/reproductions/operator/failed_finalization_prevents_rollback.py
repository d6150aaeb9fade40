#!/usr/bin/python3
"""U2, O4: a failed `upgrade finalize` changes nothing, so the pool can still return to 0.2.1.

etcd stalls for 2.5 s during the command. If the command fails and the pool is not finalized, every
node returns to FLOWDISK_RELEASED_PROGRAM, hosts first. --control has the stall without the
command."""

import os
import shutil
import signal
import threading

from deployed_cluster import log_message, run_script

RELEASED_PROGRAM = os.environ["FLOWDISK_RELEASED_PROGRAM"]
STALL_SECONDS = 2.5


def switch_nodes(pool, program, sections):
    pool.program = program
    for name in pool.list_names(*sections):
        pool.wait_until_ready()
        pool.restart_node(name)


def run_scenario(pool, is_control):
    pool.start_pool()
    pool.create_attached_disk("guest")
    switch_nodes(pool, shutil.which("flowdisk"), ("managers", "servers", "hosts"))
    pool.wait_until_ready()

    etcd_process = pool.processes["etcd-0"]
    etcd_process.send_signal(signal.SIGSTOP)
    timer = threading.Timer(STALL_SECONDS, etcd_process.send_signal, (signal.SIGCONT,))
    timer.start()
    if not is_control:
        result = pool.run_command("upgrade", "finalize", check=False)
        log_message(f"upgrade finalize: status {result.returncode} {result.stderr.strip()}")
    timer.join()
    pool.wait_until_ready()
    result = pool.run_command("snapshot", "create", "guest@probe", check=False)
    if result.returncode == 0:
        return False, "expected a finalized pool or a possible return, got a finalized pool"
    log_message(f"the pool is not finalized: {result.stderr.strip()}")

    switch_nodes(pool, RELEASED_PROGRAM, ("hosts", "servers", "managers"))
    result = pool.wait_until_ready(30, check=False)
    log_message(f"manager-0: {pool.read_log('manager-0', 1)}")
    return result.returncode != 0, (
        f"expected a ready pool on 0.2.1 within 30 s, got {result.stderr.strip() or 'a ready pool'}"
    )


run_script(run_scenario, program=RELEASED_PROGRAM)
