#!/usr/bin/python3
"""A reserved guest whose writes have waited 15 s for space is reported as healthy (O13, O14, B5).

The vhost-user device parks such writes outside the pipeline, which sees only a refusal per second.
--control makes the same writes wait for paused servers instead.
"""

import time

from guest_harness import MIB, fill_pool, log_message, run_scenario

STALL_SECONDS = 15


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=1G", "--reservation=500")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    if arguments.control:
        cluster.control_nodes("pause", "server-0", "server-1", "server-2")
        environment.cleanup.callback(
            cluster.control_nodes, "resume", "server-0", "server-1", "server-2"
        )
    else:
        fill_pool(cluster)
    guest.run_command(f"guest_io write /dev/vda 0 4096 32 {MIB} 32 1 >/dev/null &")
    time.sleep(STALL_SECONDS)
    if guest.run_command("cat /sys/block/vda/inflight").split() != ["0", "32"]:
        raise RuntimeError("the guest does not have 32 waiting writes")
    [flow] = [flow for flow in cluster.get_json("flow", "list") if flow["disk"] == "payments"]
    log_message(cluster.run_command("disk", "diagnose", "payments").stdout)
    return (
        flow["wait_seconds"] < 10,
        f"expected wait_seconds of {STALL_SECONDS}, got {flow['wait_seconds']} and the status"
        f" {flow['status']}",
    )


run_scenario(run_test)
