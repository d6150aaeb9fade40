#!/usr/bin/python3
"""After one agent restart, an idle NBD guest counts as no client, and loses its disk (C16).

--control leaves the restart out.
"""

import time
import urllib.parse

from guest_harness import log_message, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M")
    uri = cluster.attach_disk("host-0", protocol="nbd")
    guest = environment.start_guest(urllib.parse.unquote(uri.partition("socket=")[2]))
    guest.run_command(f"guest_io write {BLOCKS} 1")
    if not arguments.control:
        cluster.restart_node("host-0", "stop")
    time.sleep(25)
    log_message(f"exports: {cluster.list_exports()}")
    result = cluster.run_command("disk", "detach", "payments", check=False)
    try:
        outcome = guest.run_command(f"guest_io check {BLOCKS} 1", 20)
    except TimeoutError:
        outcome = "no completion in 20 s"
    return (
        result.returncode == 0,
        f"expected a refused detach, got status {result.returncode}; reads: {outcome}",
    )


run_scenario(run_test)
