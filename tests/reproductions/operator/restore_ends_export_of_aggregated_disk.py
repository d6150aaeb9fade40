#!/usr/bin/python3
"""A metadata restore permanently disconnects a running VM whose disk has an aggregated policy
(O27).

The disk is detached at the time of the backup, so its record has is_awaiting_share. It is attached
afterwards. After the documented restore, the manager recovers the attachment but keeps that flag,
and omits the disk from the host's complete update. The agent closes the export, and recreates it at
NAME.sock. The VM's socket never returns.

--control uses a dedicated policy with the same rates.
"""

import os
import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, can_connect, parse_socket_path, poll_until

RECONNECT_SECONDS = 15


def run_test(arguments):
    with Cluster() as cluster:
        policy_type = "dedicated" if arguments.control else "aggregated"
        cluster.run("policy", "create", "tenant", "--type", policy_type, "--limit", 2000)
        cluster.run("disk", "create", "db", "--size", "64M", "--policy", "tenant")
        cluster.back_up_metadata()
        socket_path = cluster.attach_disk("db", "host-0")
        client = NbdClient(socket_path)
        client.write_data(0, b"A" * 4096)
        cluster.restore_metadata()
        time.sleep(3)
        expected = "expected the client to keep its disk across the restore"
        try:
            client.write_data(4096, b"B" * 4096)
            return False, f"{expected}, got a completed write"
        except OSError as error:
            print(f"the write after the restore failed: {error}")
        if poll_until(lambda: can_connect(socket_path), RECONNECT_SECONDS):
            return False, f"{expected}, got a reconnection at the same socket"
        new_path = parse_socket_path(cluster.run_json("disk", "show", "db")["nbd_uri"] or "")
        return (
            True,
            (
                f"{expected}, got a closed connection and no {os.path.basename(socket_path)} for"
                f" {RECONNECT_SECONDS} s; the export is now {os.path.basename(new_path)!r}, and"
                f" health is {cluster.get_status()['health']}"
            ),
        )


run_main(run_test, __doc__)
