#!/usr/bin/python3
"""The printed steps for replacing a running etcd member end the quorum (O19, O24, O18).

The new member adds itself as a fourth voter and exits with "member count is unequal". The last step
stops the old member, which leaves 2 of 4. --control removes the old member before the new one
starts."""

import signal
import time

from deployed_cluster import log_message, run_script, wait_until
from printed_steps import follow_steps


def run_scenario(pool, is_control):
    pool.start_pool()
    workload = pool.start_workload(pool.create_attached_disk("data"), interval_seconds=0.02)
    del pool.sections["etcd"]["etcd-2"]
    pool.add_node("etcd", "etcd-3")
    result = pool.generate_files(check=False)
    if result.returncode != 0:
        return False, f"expected a quorum or a refusal, got the refusal {result.stderr.strip()}"
    steps = result.stdout.splitlines()
    if is_control:
        steps.sort(key=lambda step: "Stop etcd-2" not in step)
    failures = follow_steps(pool, "\n".join(steps))
    has_quorum = bool(wait_until(lambda: pool.has_quorum("etcd-0"), 20))
    log_message(
        f"etcd-3 has exited {len(pool.exit_codes.get('etcd-3', []))} times; 'member count is "
        f"unequal' is in its log {pool.read_log('etcd-3').count('member count is unequal')} times"
    )
    workload.take_longest_stall()
    pool.stop_node("server-0", signal.SIGKILL)
    time.sleep(15)
    stall = workload.take_longest_stall()
    return (
        not has_quorum or stall > 10,
        (
            "expected a quorum and a stall under 10 s after a server's crash, got"
            f" quorum={has_quorum}, members {pool.list_etcd_members('etcd-0')}, a stall of"
            f" {stall:.1f} s, failed commands {failures}"
        ),
    )


run_script(run_scenario, etcd=3, server_size="64M")
