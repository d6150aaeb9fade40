#!/usr/bin/python3
"""A trailing space in `failure_domain` silently puts both copies into one rack (D9, X11).

`server list` prints both spellings alike. --case uses capitals. --control has one spelling.
"""

import signal
import sys

from deployed_cluster import NbdConnection, run_script

STRIPE_BYTES = 1 << 16
STRIPE_COUNT = 48


def run_scenario(pool, is_control):
    spelling = "rack-a" if is_control else "Rack-A" if "--case" in sys.argv else "rack-a "
    for name, domain in zip(
        pool.list_names("servers"), ["rack-a", spelling] + 2 * ["rack-b", "rack-c"]
    ):
        pool.sections["servers"][name]["failure_domain"] = domain
    expected = "expected a refusal, or all reads after the loss of rack-a"
    if (result := pool.generate_files(check=False)).returncode != 0:
        return False, f"{expected}, got {result.stderr.strip()}"
    pool.start_pool()
    connection = NbdConnection(pool.create_attached_disk("db"), 20)
    byte_count = STRIPE_COUNT * STRIPE_BYTES
    connection.execute_request(connection.WRITE, 0, byte_count, b"A" * byte_count)
    health = pool.run_json("status")["health"]
    for name in ("server-0", "server-1"):
        pool.stop_node(name, signal.SIGKILL)
    try:
        connection.execute_request(connection.READ, 0, byte_count)
    except TimeoutError:
        return True, f"{expected}, got a timeout after 20 s; health was {health} before"
    return False, f"{expected}, got all reads"


run_script(run_scenario, servers=6)
