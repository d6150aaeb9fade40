#!/usr/bin/python3
"""Without a manager, `virsh start` fails for an attached disk if the hook has waited for the agent
(C14, A3).

The agent answers the hook before it has opened its exports, 8 per 2 ms. The hook takes an export
that is not open yet for an unusable one, and asks a manager. --control starts the agent first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from guest_harness import log_message, run_scenario

ATTEMPT_COUNT = 4
DISK_COUNT = 300


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster

    def create_disk(name):
        cluster.run_command("disk", "create", name, "--size=64M")
        cluster.attach_disk("host-0", name=name)
        return cluster.get_json("disk", "show", name)["id"], name

    with ThreadPoolExecutor(8) as executor:
        # The agent opens its exports in the order of their IDs.
        _, name = max(executor.map(create_disk, (f"disk-{index}" for index in range(DISK_COUNT))))
        domain = environment.write_domain()
        domain.write_text(domain.read_text().replace("payments.sock", f"{name}.sock"))
        host.run_virsh("define", domain)
        for attempt in range(ATTEMPT_COUNT):
            cluster.control_nodes("stop", "manager-0", "host-0")
            if arguments.control:
                cluster.control_nodes("start", "host-0")
                time.sleep(3)
            start = executor.submit(host.run_virsh, "start", "payments", "--paused", check=False)
            if not arguments.control:
                time.sleep(3)
                cluster.control_nodes("start", "host-0")
            result = start.result()
            log_message(f"attempt {attempt}: exit status {result.returncode}")
            if result.returncode != 0:
                if "no leading manager" not in result.stderr:
                    raise RuntimeError(result.stderr)
                return True, "expected a start without a manager, got an error that none answers"
            cluster.control_nodes("start", "manager-0")
            host.run_virsh("destroy", "payments")
            cluster.attach_disk("host-0", name=name)
    return False, f"expected {ATTEMPT_COUNT} starts without a manager, got them"


run_scenario(run_test)
