#!/usr/bin/python3
"""The events of one incident erase each other, and an earlier miss, within about a minute.

A payment disk misses its reservation during a pause of its host, and then stays idle. 1,000 other
disks reserve 87% of three servers, and one server is killed. Each disk stores an event every 5 s in
a ring of 10,000, which drops the payment disk's miss and the server_down event. --control leaves
the kill out.
"""

import json
import subprocess
import time

from rate_harness import run_main
from scenario_harness import run_scenario

SECONDS = 80


def count_payment_misses(events):
    return sum(
        event["type"] == "reservation_unmet" and event["disk"] == "payment-0" for event in events
    )


def run_test(arguments):
    early_events = []

    def read_early_events(directory):
        time.sleep(11)
        command = [
            "flowdisk",
            "event",
            "list",
            "--disk",
            "payment-0",
            "--json",
            "--config",
            next(directory.glob("*/client.toml")),
        ]
        early_events.extend(json.loads(subprocess.check_output(command, timeout=30)))
        time.sleep(SECONDS - 13)
        late_events.extend(json.loads(subprocess.check_output(command, timeout=30)))
        command[3:5] = ["--type", "server_down"]
        down_events.extend(json.loads(subprocess.check_output(command, timeout=30)))

    late_events, down_events = [], []
    groups = [
        dict(
            name="payment",
            count=1,
            hosts="host-0",
            reservation=100,
            end=9,
            rate=100,
            sizes="8K",
            prefill=False,
        ),
        dict(
            name="vm",
            count=1000,
            hosts="host-{1..2}",
            reservation=7,
            sizes="8K",
            queue_depth=2,
            start=10,
            prefill=False,
        ),
    ]
    faults = [
        dict(time=1, action="pause", nodes="host-0"),
        dict(time=7, action="resume", nodes="host-0"),
    ]
    if not arguments.control:
        faults.append(dict(time=12, action="kill", nodes="server-2"))
    run_scenario(SECONDS, dict(servers=3, server_iops=2700), groups, faults, read_early_events)
    if count_payment_misses(early_events) == 0:
        raise RuntimeError("the pause of host-0 caused no event")
    return (
        count_payment_misses(late_events) == 0,
        (
            f"expected the {count_payment_misses(early_events)} events of payment-0 to remain after"
            f" {SECONDS - 13} s, got {count_payment_misses(late_events)}, and"
            f" {len(down_events)} server_down events"
        ),
    )


run_main(run_test, __doc__)
