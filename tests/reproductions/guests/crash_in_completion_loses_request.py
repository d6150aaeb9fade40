#!/usr/bin/python3
"""A guest that is saved or migrated after its agent crashed in a completion loses a request (C6).

The script stops the agent under load until it finds it between two stores of a completion, and
kills it there. A front end with a copy of the memory and no inflight region then continues.
--control kills the agent outside a completion.
"""

import os
import random
import signal
import struct
import time
from pathlib import Path

from guest_harness import KIB, log_message, run_scenario, wait_until
from vhost_front_end import AVAILABLE_OFFSET, QUEUE_SIZE, USED_OFFSET, FrontEnd

HEADS = list(range(0, 120, 3))


def list_heads(memory, ring_offset, element_bytes, first_index, end_index):
    indexes = range(first_index, first_index + (end_index - first_index & 0xFFFF))
    return [
        struct.unpack_from("<H", memory, ring_offset + 4 + index % QUEUE_SIZE * element_bytes)[0]
        for index in indexes
    ]


def stop_agent_under_load(guest, pid, is_in_completion):
    """Returns the index of the first used element that the guest has not read."""
    read_index = 0
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 0.0003))
        os.kill(pid, signal.SIGSTOP)
        while Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "T":
            os.sched_yield()
        used_index = guest.get_completion_count()
        completed = list_heads(guest.memory, USED_OFFSET, 8, read_index, used_index)
        incomplete = list_heads(guest.memory, AVAILABLE_OFFSET, 2, used_index, guest.request_count)
        if (sorted(completed + incomplete) != HEADS) == is_in_completion:
            log_message(f"the agent is stopped after {guest.request_count} requests")
            return read_index
        for head in completed:
            guest.add_head(head)
        guest.submit_requests()
        read_index = used_index
        os.kill(pid, signal.SIGCONT)
    raise TimeoutError("no stop of the agent in 60 s was within a completion")


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=2)
    cluster.run_command("disk", "create", "payments", "--size=1G")
    source = FrontEnd(cluster.attach_disk("host-0"))
    destination = FrontEnd(cluster.attach_disk("host-1", "--migrate"))
    nodes = cluster.get_json("cluster", "ps", "--dir", cluster.directory)
    pid = next(node["pid"] for node in nodes if node["name"] == "host-0")
    source.start_queue()
    for head in HEADS:
        source.submit_read(head * 8192 * KIB, 4 * KIB)
    wait_until(lambda: source.get_completion_count() == len(HEADS), "the first reads are complete")
    read_index = stop_agent_under_load(source, pid, is_in_completion=not arguments.control)
    cluster.control_nodes("kill", "host-0")
    destination.start_queue(source.memory[:])
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if (used_index := destination.get_completion_count()) == source.request_count & 0xFFFF:
            break
        time.sleep(0.1)
    completed = list_heads(destination.memory, USED_OFFSET, 8, read_index, used_index)
    return sorted(completed) != HEADS, (
        f"expected one completion for each of {len(HEADS)} requests, got {len(completed)}"
        f" for {len(set(completed))}"
    )


run_scenario(run_test)
