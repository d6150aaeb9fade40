#!/usr/bin/python3
"""`policy delete` stores no event, so nothing in the pool says who deleted a policy (O15).

--control changes the policy's limit instead.
"""

from agent_pool import run_main
from operator_pool import Cluster


def count_policy_events(cluster):
    return sum("gold" in event["message"] for event in cluster.run_json("event", "list"))


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("policy", "create", "gold", "--limit", 1000)
        previous_count = count_policy_events(cluster)
        command = ["set", "gold", "--limit", 2000] if arguments.control else ["delete", "gold"]
        cluster.run("policy", *command)
        added_count = count_policy_events(cluster) - previous_count
        return added_count == 0, f"expected 1 event for 'policy {command[0]}', got {added_count}"


run_main(run_test, __doc__)
