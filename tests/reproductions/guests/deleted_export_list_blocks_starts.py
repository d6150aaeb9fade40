#!/usr/bin/python3
"""After a host's sockets were deleted, no domain starts there until the agent restarts (A15, C14).

The agent recreates the disks' sockets, but not `.exports`, which the hook needs. Health stays `ok`.
--control deletes only the disks' sockets.
"""

import time
from pathlib import Path

from guest_harness import log_message, run_scenario


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    for path in Path(cluster.attach_disk("host-0")).parent.iterdir():
        if path.name != ".exports" or not arguments.control:
            path.unlink()
    time.sleep(8)
    log_message(f"health: {cluster.get_json('status')['health']}")
    host.run_virsh("define", environment.write_domain())
    result = host.run_virsh("start", "payments", "--paused", check=False)
    outcome = result.stderr.rpartition("flowdisk: ")[2].strip() or "one"
    return result.returncode != 0, f"expected a start, got {outcome}"


run_scenario(run_test)
