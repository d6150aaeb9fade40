#!/usr/bin/python3
"""After any revocation in etcd, the change to a new authority stops etcd and all I/O (X9, O18).

A running member overwrites its newly installed etcd.crl with the old authority's list, and then
cannot start. --control leaves out the revocation."""

import time

from deployed_cluster import log_message, run_script


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), byte_count=4 << 20)
    if not is_control:
        pool.generate_files("--reissue", "admin")
    pool.output_directory = pool.root / "new-pool"
    pool.generate_files()
    pool.install_files(*pool.list_names())
    time.sleep(2)
    for name in pool.list_names():
        pool.restart_node(name)
    is_ready = pool.wait_until_ready(40, check=False).returncode == 0
    log_message(pool.read_log("etcd-0", 2))
    return not is_ready, (
        f"expected a ready pool, got is_ready={is_ready},"
        f" {len(pool.exit_codes.get('etcd-0', []))} exits of etcd-0 and a stall of"
        f" {workload.take_longest_stall():.0f} s"
    )


run_script(run_scenario, etcd=3, server_size="64M")
