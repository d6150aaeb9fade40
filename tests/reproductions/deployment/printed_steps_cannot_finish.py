#!/usr/bin/python3
"""The printed steps of an accepted edit cannot be finished in their order (O18, O19).

--edit leader_address: the leader leads again at its new address, which no other node knows.
  Status reports every group as unavailable while I/O continues. --control moves a follower.
--edit manager_and_host: `flowdisk wait` awaits the new host, which starts in a later step.
  --control adds only the manager.
--edit member_name: an etcd member gets a new name and peer_address, and keeps its address.
  `config generate` and `etcd remove` fail. --control changes the address too."""

import sys

from deployed_cluster import log_message, run_script
from printed_steps import follow_steps

EDIT = sys.argv[sys.argv.index("--edit") + 1]


def edit_cluster(pool, is_control):
    if EDIT == "leader_address":
        leader = pool.run_json("status")["leader"]
        name = next(name for name in pool.list_names("managers") if (name != leader) == is_control)
        pool.sections["managers"][name]["address"] = pool.allocate_address()
    elif EDIT == "manager_and_host":
        pool.add_node("managers", "manager-3")
        if not is_control:
            pool.add_node("hosts", "host-1")
    else:
        address = pool.sections["etcd"].pop("etcd-2")["address"]
        address = pool.allocate_address() if is_control else address
        pool.add_node("etcd", "etcd-3", address=address, peer_address=pool.allocate_address())


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    edit_cluster(pool, is_control)
    result = pool.generate_files(check=False)
    if not result.stdout:
        return False, f"expected working steps or a refusal, got {result.stderr.strip()}"
    failures = [result.stderr.strip()] if result.returncode != 0 else []
    for step in result.stdout.splitlines():
        if step_failures := follow_steps(pool, step, wait_seconds=25):
            failures.append(step_failures[0])
            break
        log_message(f"health is {pool.run_json('status')['health']}")
    log_message(f"the longest stall is {workload.take_longest_stall():.1f} s")
    return bool(failures), f"expected working steps or a refusal, got the failures {failures}"


run_script(run_scenario, etcd=3, managers=3, server_size="96M")
