#!/usr/bin/python3
"""A reserved disk's outage has no `reservation_unmet` event (QOS-40; B5, R16).

QEMU's NBD client saturates a reserved disk. The agent and its socket holder end, and the agent
starts 3.5 s later. Another client connects before QEMU's next attempt, 7 s after the crash.
--control omits that client.
"""

import subprocess
import time

import psutil
from local_pool import LocalPool, reconnect_nbd, run_script

# QEMU tries to reconnect after 1, 3 and 7 s.
OUTAGE_SECONDS = 3.5


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=4000) as pool:
        pool.run("disk", "create", "vm", "--size", "16M", "--reservation", 300)
        uri = pool.attach_disk("vm")
        path = uri.partition("socket=")[2]
        options = f"driver=nbd,server.type=unix,server.path={path},reconnect-delay=60"
        client = subprocess.Popen(
            ["qemu-img", "bench", "-c", "100000000", "-d", "16", "--image-opts", options]
        )
        pool.cleanup_actions += [client.wait, client.kill]
        time.sleep(6)
        last_sequence = max(event["sequence"] for event in pool.get_json("event", "list"))
        agent = psutil.Process(pool.get_process_ids()["host-0"])
        agent.suspend()
        agent.children()[0].kill()
        pool.control("kill", "host-0")
        time.sleep(OUTAGE_SECONDS)
        pool.control("start", "host-0")
        if not is_control:
            reconnect_nbd(uri).shutdown()
        time.sleep(15)
        events = [
            (event["type"], event.get("duration_seconds", 0))
            for event in pool.get_json("event", "list")
            if event["sequence"] > last_sequence and event.get("disk") == "vm"
        ]
        is_reported = any(
            kind == "reservation_unmet" and seconds >= OUTAGE_SECONDS for kind, seconds in events
        )
        return not is_reported, f"expected an event that covers the outage, got {events}"


run_script(main)
